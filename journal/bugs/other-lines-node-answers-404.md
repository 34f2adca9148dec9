# Another line's node answered 404, so the station did not fail over

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** A station's address had passed to a node of a line with another model name. It left 30 of 60 parts unjudged.

**Cause.** The port looked up the name before it checked the line.

**Fix.** It checks the line first, and answers 503.

**Test.** `TestAPartWithAnUnknownModelNameCountsAgainstItsOwnLineOnly`.

**Cost.** Another line's node answers 503 where it answered 404.
