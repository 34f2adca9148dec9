# A node's camera port named another build than status

**Found by.** A model, while it mended the manual's contradictions.

**How it showed.** From reading: for a packaged node, `GET /v2` gave what the Go toolchain had recorded, and `kestrel status` the package's version.

**Cause.** `oip` had its own copy of the code that names the build, without the version that packaging links in.

**Fix.** The node passes its build to `oip`. A first fix imported the internal package there, which a public one must not.

**Test.** `TestANodesCameraPortNamesThePackagesBuildAsStatusDoes` links a version in, as packaging does. It was written after the fix, and fails with the node's line of it taken out.

**Cost.** None.
