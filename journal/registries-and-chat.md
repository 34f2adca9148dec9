# Registries, uploads and chat

## Who calls the registry

The command line fetches an artifact and publishes it like a folder. Had HQ fetched it, HQ would need the company's registry passwords and a route to any host
that a publisher names. The price is that the bytes pass through the publisher's machine, which is usually the CI runner that has just pushed them.

`oras push` keeps a folder's name, so the same model arrives at the top or one level down. We descend through folders that hold only one folder.

Metadata is in the version's record, and not in `model.json`. There it would change the digest, and a withdrawn model with a new note would not be recognised as the same files.

## The documented upload is another upload

We set out to document `POST uploads`. Its body begins with a manifest of content-defined chunks, which is the store's own format, and no generated client
could reasonably write one. `POST uploads/tar` takes what `tar` writes, unpacks it, and hands the folder to the same code, at the cost of a second copy on disk. A test runs the manual's example as it stands.

## Chat

A `text` field beside the others serves Slack and keeps one body, and one signature, for all receivers. A format for each service would have needed an option on every webhook.
The text is saved with the pending message, because a repeat must have the same body and a new leader has another address for the link.
It was tested against a receiver with Slack's rule for bodies, and not against Slack.
