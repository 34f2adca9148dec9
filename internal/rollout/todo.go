package rollout

import (
	"errors"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Targets is a rollout's lines and nodes.
type Targets struct{}

// Plan returns the plant's plan, or nil if HQ may give it none.
func (s *State) Plan(id fleet.PlantID) *plan.Plan { return nil }

// Keep returns the models whose bytes HQ must hold.
func (s *State) Keep() []plan.Model { return nil }

func (Publish) decide(*draft) error     { return errors.ErrUnsupported }
func (Republish) decide(*draft) error   { return errors.ErrUnsupported }
func (DeleteModel) decide(*draft) error { return errors.ErrUnsupported }
func (ApplyFleet) decide(*draft) error  { return errors.ErrUnsupported }
func (Start) decide(*draft) error       { return errors.ErrUnsupported }
func (Pause) decide(*draft) error       { return errors.ErrUnsupported }
func (Resume) decide(*draft) error      { return errors.ErrUnsupported }
func (Approve) decide(*draft) error     { return errors.ErrUnsupported }
func (Cancel) decide(*draft) error      { return errors.ErrUnsupported }
func (Excuse) decide(*draft) error      { return errors.ErrUnsupported }
func (Advance) decide(*draft) error     { return errors.ErrUnsupported }
func (Rollback) decide(*draft) error    { return errors.ErrUnsupported }
func (CreateToken) decide(*draft) error { return errors.ErrUnsupported }
func (RevokeToken) decide(*draft) error { return errors.ErrUnsupported }
func (Restore) decide(*draft) error     { return errors.ErrUnsupported }
func (Judgement) decide(*draft) error   { return errors.ErrUnsupported }
func (Heard) decide(*draft) error       { return errors.ErrUnsupported }
func (Merge) decide(*draft) error       { return errors.ErrUnsupported }
