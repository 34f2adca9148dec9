# One person, two people, or no telling

## The problem

[`two_people`](two-people.md) took two names for two people, with an exception for each case that we had thought of. A tester found five more, and four let one person ship an ungated version or turn the setting off.

## Options

These were weighed on paper, and the last built.

| Option | Why, or why not |
|---|---|
| More exceptions | Each of five callers had its own, and they disagreed about CI |
| Refuse whatever an unknown author began | Nobody could lift a hold on a version from CI, or from a person who has left |
| **Three answers: surely one, surely two, or unknown** | An unknown author is never one of the two, so two known people give the same command, as they already did for CI |

An author is unknown if it is CI, a token that people who sign on may share, revoked, or a sign-on whose account release 4 did not record. The starter's own request counts as one of the two, but never completes the change. Otherwise a company of two would need a third person.

A token from a replica's identity folder still counts as a person. It is root on a replica, which the setting never covered, and it is the way in when the provider is down.
