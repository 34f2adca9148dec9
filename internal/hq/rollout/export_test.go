package rollout

// These let the tests that need package archive, which imports this one, share the others' helpers.
var (
	Founded, Grid, Ship, Commit = founded, grid, ship, commit
	NewRequest, PublishOf       = request, publish
	DrawCommand, StartOn        = drawCommand, startOn
)
