# Two people, when one of them makes the tokens

## The problem

One token started, approved and waived its own rollout. Comparing token names stops that, and little else: an admin makes a second token in a second.

## Who is the same person

| Rule | Why, or why not |
|---|---|
| Different tokens | The admin's second token |
| Tokens with different makers | One admin has made them all |
| A token is its maker, but two of one maker differ | The admin makes two. And the admin could not approve a rollout of the CI token |
| **Tokens from before the setting are persons; a later one is its maker until another vouches** | Chosen. Whoever turns the setting on is shown the list, and from then on it takes two to make a third |

That can lock a company out: if one of two leaves, nobody can vouch or turn the setting off. Refusing that revocation would protect a stolen token. So the last person can turn it off
after a week, which is long enough for those who were revoked to notice.

## The ways round a gate

We listed every command that lets a version reach more lines on less evidence. Beyond approve, excuse and advance there were six: `skip`, resuming from the gate's pause,
a rollout file with a lax gate or one wave for the whole fleet, a fleet file that puts the required nodes in maintenance, `rollback --to` or `--initial` with one's own
ungated version, and a restore to before the setting. A lax file is not refused, since a new model may need one. It waits for the approval that waves already have.

Who started a rollout is read from the history, so the rule also covers those that were running when the setting was turned on.
