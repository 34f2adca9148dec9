# Whatever followed an empty YAML document was dropped

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A rollout file was joined from pieces, one of which held only a comment. Its `except` was lost, and the excepted line served the
version.

**Cause.** The YAML library's parser stops at an empty document, so the check for a second document never saw it.

**Fix.** The reader splits the tokens into documents itself, refuses a second one that has content, and gives the parser only the first. That also
mends a file whose first document is empty, which was called empty.

**Test.** `TestFaultsNameTheLine` and `TestValuesAsPeopleTypeThem`, which failed first.
