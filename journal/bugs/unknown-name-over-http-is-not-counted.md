# A line whose every part got 404 over HTTP showed as serving

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** A station asked for a name that the line lacked. Status said `serving`, and MQTT `ok`. Over gRPC the line was `stalled`.

**Cause.** The route refused the name before the code that counts refusals.

**Fix.** Parts of both protocols now take the same path.

**Test.** `TestAPartWithAnUnknownModelNameCountsAgainstItsOwnLineOnly`.

**Cost.** Such a part's body is read before its 404.
