# Sessions that need no provider

## The problem

People should enter under their own names, and a rollback must not wait for an identity provider, or for a majority of HQ.

## What a person holds

These were weighed on paper, and the last built.

| Option | Why, or why not |
|---|---|
| The provider's ID token, checked at each call | It lasts minutes, renewing it needs the provider, and a replica that restarts needs the provider's keys |
| An ordinary token, committed at each sign-on | Revocation comes free. But signing on needs a majority, and the state keeps every token for ever |
| **A session sealed with a key that all replicas have** | Any replica checks it alone. Ending one needs a record, which is one epoch for each person who was ever revoked |

The price is that a person keeps their role for up to 12 hours after leaving its group, unless an admin revokes them.

The command line does not talk to the provider. HQ runs the device flow for it, so a client secret stays at HQ, a laptop needs no second CA or proxy, and
HQ never accepts an ID token that somebody hands it. A name is the address, or else the subject: at many providers people can edit `preferred_username`, and would then be two people.

oidc-provider, which the test runs, leaves email and groups out of the ID token by default, as the standard allows. So HQ asks for the user info when either is missing.

## The company's certificate

Choosing the certificate by the name that the client asks for would keep one port. But agents and the command line may dial the very name that is on the company's certificate, and accept only
the cluster's. So it has a port of its own, which asks for no client certificate.
