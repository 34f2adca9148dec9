# The fleet file back, a release's report, MLflow and the image

## `fleet get`

Whoever had lost the fleet file, or doubted that theirs was the applied one, could only try `--dry-run` until nothing differed.

Storing the text would keep its comments. But a fleet applied by release 3 has none, so a writer was needed anyway, and up to 4 MiB would go into each snapshot and each plant's copy of the log.
So HQ writes the file from its state. The danger is a setting that the writer forgets, which the next `apply` would silently undo. The writer therefore parses its own text and
refuses to answer if that differs, and a test fails on any field that its example leaves at zero. Long lists get anchors: 1,300 lines with the same 100 model names would pass the limit of a file without them.

## The report on a release

It is a view of the history, which already had each wave's evidence. It has no count of parts for each line, as a rollback's has: plants send those only for a withdrawn version,
and the totals of `kestrel quality` answer an auditor's question. Waivers, excuses, skips, overruled pauses and lifted holds stand in the summary, since they are what an audit looks for.

## MLflow

| Option | Why, or why not |
|---|---|
| Call MLflow's Python client | Every desk and CI job would need it |
| Ask for the download address, and fetch from there | That needs a client and a key for S3, Azure and Google |
| List and fetch through the artifact proxy | It works only where the server is that proxy, and brings input examples, which are pictures of parts, to every plant |
| **`model-versions/get-artifact`, for the files that the model names** | Built. The server reads from whatever store it has. Databricks and SageMaker were not tried |

The real server's first answer failed: our YAML reader refuses unknown fields, and the mock's `MLmodel` had none.
We did not derive `model.json` from the signature, which says neither how to scale a picture nor which score rejects.
Without compiled Python, the server installs in 9 s from a warm package cache, and the test takes 35 s on three busy cores.

## Names and tokens

`${NAME}` anywhere in the file would have changed what a proxy's password with a dollar sign means. `{env: NAME}` and `{file: PATH}` were errors before, so no file changes its meaning.
A missing token is a fault only before enrolment. Otherwise deleting a spent secret would keep a line from starting after the next power cut.

## The image, and arm64

The image is the two Debian packages, with the libraries that `ldd` names. A base image would need a registry at each build.
crun 1.8.1 would start no container on the test machine ("cgroups in hybrid mode not supported"), so the image has never run as one. Its unpacked programs ran a lab with the ONNX example.

Debian has a cross compiler and a static libjpeg-turbo for arm64. apt fetches the library with package lists of its own, so the system takes on no second architecture.
Under qemu, that decoder passed the tests of pixels against Pillow, OpenCV and the published versions, and those of broken JPEGs. It has not run on an Arm processor.
