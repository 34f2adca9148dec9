# "Sign out" was dropped while the server was dead

**Found by.** A tester of a plant's pages, a model that had written none of the code, from reading.

**How it showed.** The page showed only its banner, and came back signed in with the agent. A browser confirmed it.

**Cause.** The script held every form until the server had answered, and forgot it if none did.

**Fix.** For this form it hides the page, says that the person is not signed out yet, and keeps trying. A mark in the browser's storage makes any
later page of that server finish the sign-out.

**Test.** `TestControlRoomKeepsASignOutThatItsServerDidNotAnswer`, in a browser. It failed on the code before the fix.

**Cost.** None.

**Second look.** A tester, a model, opened `/sign-in` or a used link as the later page. That shows the sign-in form also to a browser with a session, and the script took the form for proof of the
sign-out and dropped its mark. The page now has a hidden sign-out form if a session came with the request, and the mark stays until a page has none. A new link's ticket survives the
detour. `TestControlRoomSendsAWaitingSignOutFromTheSignInPageToo` failed first, in a browser.
