# Where a version's decoder is recorded

A version was gated on certain pixels. The [new decoder](camera-frames.md) moves them by up to 29 levels, so an upgrade that applied it to
published versions would ship an untested model to every line at once. Old versions must keep the old code, and new ones should get the
new without anyone asking. So publishing records the decoder. We weighed three places, and built the last.

| Place | A node of release 1 that is given a new version | Otherwise |
|---|---|---|
| HQ's record, and the plan | Ignores the field, judges with the old pixels, and changes them when it is upgraded | Must survive restores and merges |
| A further file in the upload | The same | Changes the digest |
| **A field in the uploaded `model.json`** | Refuses the unknown field, and stays on its good version | Changes the digest |

A plant that is cut off during an upgrade does keep old nodes, so the first column decided. The price is that the new command cannot publish a model
with `image` to an old HQ, and that `rollout start` refuses such a model while nodes run release 1.

The changed digest would have broken two things: publishing an old version's folder again under its name, and recognising the files of a
withdrawn version. So the command also works out the digest without the field, which costs the hash of one small file, and uploads that form
if HQ knows it in either way.

A name is no guarantee by itself. The decoder `go` depends on Go's own JPEG code, and on `x/image`. A test holds the hash of twelve tensors for
each decoder, that for `go` taken from release 1's source. The package links libjpeg-turbo statically.

## A missing helper

A `model.json` does not say whether stations send JPEG. Refusing every rollout to a node without the helper would stop plants that send
PNG, and a warning alone would let a plant that sends JPEG find out on its canaries. So a node reports whether it has the helper, and if not,
whether it has been sent a JPEG. Only that is refused.

## One reader for files

`model.json` had a reader of its own. It now goes through `yamlfile`, like every other file. We did not feed it to the YAML parser, although JSON is
nearly YAML: stored versions must load for ever, and that parser limits nesting and width, and gives the key `<<` a meaning. Instead
`encoding/json` supplies the tokens of the same tree. One thing became laxer: `"0.9"` in quotes is now read as the number.
