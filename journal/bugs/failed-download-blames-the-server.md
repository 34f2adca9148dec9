# After a failed download, a page said for ever that a sound HQ does not answer

**Found by.** A tester of the clients and pages, a model that had written none of the code, in a browser.

**How it showed.** "CSV by plant" was pressed while HQ had no majority. Once it was whole, the error page got the banner "HQ does not answer", and fetched the file every second.

**Cause.** Every error page of a GET asked for its address again, to put the page in its place. The script took a file for a lost connection.

**Fix.** Files are mounted as such. Their error page does not ask again, and says to reload it.

**Test.** `TestControlRoomBlamesNoSoundServerAfterAFailedDownload`, in a browser.

**Cost.** None.
