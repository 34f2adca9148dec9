# Buttons that act once

## Problem

Approve sent the epoch at which its page was drawn, and we took that for a guard. But a wave that is ready begins within milliseconds of its approval. The page
that followed had a new Approve under the cursor, with a current epoch, so a double click approved two waves. On Pause the second click found Resume.

## What we built

- An approval names its wave, in the API too, and a repeat of it changes nothing. The epoch was the wrong guard both ways: it passed the second
  click, and would have refused an honest one after any unrelated change, such as a new token.
- Each button is a link to a page that says what would happen, and that page is not live. So whatever moves on a live page is harmless.
  Disabling a button after a click would have done nothing for two people, or for a page that has been drawn again.
- The form carries a request id, so HQ's own log makes a resubmission the same change.

Rollback keeps its live confirmation, since who is cut off may change while it is read. Its button can therefore still move.

## Signing out

A browser has one cookie for each host, and nothing ties them together. We considered three ways to end the others:

| Way | Outcome |
|---|---|
| Send the browser through each other machine | One that is down shows the browser's own error, and stays signed in |
| End every session of the token | The simplest, but an existing test showed that we had promised to leave a second browser at the same machine alone |
| End this session, and the token's sessions that began at other machines | Chosen. A cookie holds a digest of the token's sign-outs elsewhere, and dies when that changes, so no clocks are compared. Agents pass their lists to each other until they are taken |

## Pages that are not live

They asked for nothing, so they outlived their token and their server. They now ask every 2 s whether the session stands. That still leaves a click
in the first 2 s after a crash, so the script also asks the server for its icon before it follows a link or sends a form. That costs one round trip, also before a rollback.
