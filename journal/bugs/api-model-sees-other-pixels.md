# A model that was uploaded through the API saw other pixels, and a withdrawn folder came back that way

**Found by.** A model that read the manual for what it admits, and one that then ran each case on real processes. A model that tested the clients found the second half.

**How it showed.** The same folder gave JPEG colors up to 29 levels apart through the API and the command line. And a folder that was published by the command and rolled back could be published again through the API, since it then had another digest.

**Cause.** Only the command line writes the decoder into `model.json`. A file without one counts as release 1's.

**Fix.** HQ refuses to publish files that take pictures and name no decoder, unless it knows their digest already.

**Test.** `TestNewFilesThatTakePicturesMustNameTheirDecoder`.

**Cost.** A job that uploads such a folder through the API must add one field. The changelog has the step.

**What was tried or weighed, and dropped.** At first only files that would get the old decoder were refused. Those that imply the new one still came back under another digest. Refusing at the upload would not hold either, since the bytes stay pinned and a second try publishes them.
