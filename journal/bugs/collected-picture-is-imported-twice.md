# An import did not know a collected picture unless its input was called "image"

**Found by** a tester, a model.

**How it showed.** A station called its input `input`. One of its collected defects was accepted as a good part, and 20 saved pictures, added again, made 40 references.

**Cause.** An image's hash covers the names, order and shapes of its inputs. Nodes keep what the station sent, and an import has its own defaults.

**Fix.** The importer also encodes each upload with the names and order of the line's live parts, with and without a leading dimension of 1, and takes the encoding
that the line has. A new hash would have changed every stored key.

**Test.** `TestAnImportKnowsACollectedPictureHoweverItsStationSentIt`.

**Cost.** Two more hashes of each upload for each naming, of at most eight.

**The other way round,** a station that replayed a master image under another input's name had it collected beside it. The collector now compares the bare data with that of the line's imported images of about that size,
and reads each of those once after a start. `TestAMasterImageThatAStationReplaysIsNotCollected`.
