# A BMP or TIFF that was cut short was imported as a reference

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** The import exited 0, and no node could read the picture.

**Cause.** Only PNG and JPEG were checked.

**Fix.** A BMP must hold the rows that its header names, and a TIFF its tags and its strips or tiles. Nothing is decoded, so a small file cannot take
much memory.

**Test.** `TestAPictureOfAnyFormatThatIsCutShortIsNoticed`, which failed first.

**Cost.** None.
