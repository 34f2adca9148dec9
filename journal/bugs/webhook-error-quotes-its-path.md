# A webhook's error could show the secret path of its URL

**Found by.** A model that tested the manual, from reading.

**How it showed.** In a test with a local receiver that redirects to its own path with a malformed escape. The error, which `webhook list` shows, quoted that.

**Cause.** Go's client quotes what it cannot parse.

**Fix.** The error ends before its first quotation.

**Test.** `TestAFailureFollowsNoRedirectAndShowsNoPath`, which failed first.

**Cost.** Some errors of certificates lose their last words.
