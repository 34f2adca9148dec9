# Which lines a model is for

The default waves picked the busiest lines as canaries, whatever they made. Now lines have tags, and a model may name those that it needs.

- **The tags are in `model.json`, not in the rollout file.** A rollout is only one of four ways onto a line. The others are `--initial`,
  a new line's inheritance, and `rollback --to`. The replicas that verify the upload read the tags, since the leader need not hold the bytes.
- **A wide scope narrows, and a narrow one is refused.** Refusing `"*"` would make every rollout file repeat the model's tags. Dropping a line that
  the file names would hide a slip.
- **New tags take no good version away.** We considered dropping the versions that no longer fit. One mistyped tag would then stop a line, and a
  line that is being retooled would have nothing to fall back to during its first rollout.
- **Tags stay in the stored rollout.** Replacing them by lines at the start is simpler, but a line that is added meanwhile would miss the version.
  The cost: a line that is retagged after a cancelled rollout is no longer counted as having run that version.

A line's own threshold is in `model.json` too, and not in the fleet file. A score means something only for one version, and a threshold that could
change outside a rollout would pass no gate.
