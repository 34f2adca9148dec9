package rollout

import (
	"encoding/json"
	"errors"
	"fmt"

	"kestrel/internal/hq/quality"
)

// Format is the version of the encodings of State and Change.
const Format = 1

// ErrNewerFormat means that a later release wrote the bytes.
var ErrNewerFormat = errors.New("written by a newer release of kestrel: upgrade this machine")

// Encode returns the change as it is written to the log.
func (c *Change) Encode() ([]byte, error) { return encode(c) }

// Encode returns a snapshot of the state.
func (s *State) Encode() ([]byte, error) { return encode(s) }

// DecodeChange reads what Change.Encode wrote.
func DecodeChange(data []byte) (*Change, error) { return decode[Change](data) }

// DecodeState reads what State.Encode wrote.
func DecodeState(data []byte) (*State, error) { return decode[State](data) }

// Stored is the form in which a State or Change is written. A file that holds it as a field is read in one pass.
type Stored[T any] struct {
	Format int `json:"format"`
	Body   *T  `json:"body"`
}

// Stored returns what Encode writes.
func (s *State) Stored() Stored[State] { return Stored[State]{Format, s} }

// Open returns the value, if this release can use it.
func (e Stored[T]) Open() (*T, error) {
	switch {
	case e.Format > Format:
		return nil, fmt.Errorf("HQ's state in format %d: %w", e.Format, ErrNewerFormat)
	case e.Body == nil:
		return nil, errors.New("decode HQ's state: it is empty")
	}
	if s, isState := any(e.Body).(*State); isState {
		if s.Quality.Format > quality.Format {
			return nil, fmt.Errorf("HQ's figures over time in format %d: %w", s.Quality.Format, ErrNewerFormat)
		}
		s.index.noteTargets(s.Targets)
		s.index.setHolds(s.Holds)
		s.index.revisions = newRevisions()
	}
	return e.Body, nil
}

func encode[T any](body *T) ([]byte, error) { return json.Marshal(Stored[T]{Format, body}) }

func decode[T any](data []byte) (*T, error) {
	var e Stored[T]
	if err := json.Unmarshal(data, &e); err != nil && e.Format <= Format {
		return nil, fmt.Errorf("decode HQ's state: %w", err)
	}
	return e.Open()
}
