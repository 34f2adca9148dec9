# A JPEG that ended between two scans was judged

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** Of five progressive pictures of a pitted plate, each cut after a scan and closed with an end marker, two passed.

**Cause.** libjpeg has no warning for that, and shows the picture without its fine detail.

**Fix.** The helper refuses a file unless its scans gave every bit of every color. Calling it doubtful would not do, since `spare_bytes` lifts that.

**Test.** `TestAProgressiveJPEGThatEndsBetweenTwoScansIsRefused`.

**Cost.** An encoder that leaves out scans on purpose is refused too.
An earlier tester's case for huge pictures used a file with only its first scan. I gave a copy of it the other scans, and it passed.
