// Package plan holds a plant's desired state: what HQ signs, and what the plant adds by itself.
//
// # Releases
//
// Each track has a list of releases, which are versions in the order of their rollouts. Only HQ writes it.
// A release has passed once its rollout is promoted, and is taken once HQ has heard the track serve it on HQ's lease.
// The head is the newest taken release, and the target the newest of all. The offer is the one release that the track may try:
// a running rollout's candidate, or else a target that is not the head. A track tries nothing between its head and its target.
// Stage has the details, and fence.Standing says what the track should serve.
// A release's baseline is the newest earlier taken one that is neither withdrawn nor held.
// A track whose taken releases are all withdrawn gets no late offer, since nothing is left to compare one with.
//
// HQ's lease names a line and a release. HQ gives it while the plant may change, or while a node
// serves the release there: any node if the line has taken it, and otherwise one that HQ has invited. So a freeze, a pause or
// the end of a window starts nothing, and splits no line. After a hold's lift, the line must take the release again.
//
// # Stop orders
//
// Falling back is always allowed, so it needs no consensus to take effect. Nodes carry orders and never make them.
//
//   - An agent's withdrawal applies in its plant, and is settled by the fleet's. HQ lists it in the plant's plan once it hears
//     of it, so a plant that loses every disk gets it back.
//   - An agent's hold applies to a line or the plant, and is settled by a plan that lifts it.
//   - A replica's suspension is settled by the fleet's withdrawal, or by a Refusal. Suspensions count in the order of their
//     signed times, and none takes a line's last good version. A restore or a forced start voids none.
//
// The dates and revocation of an issuer's certificate do not count, so rotating a key or revoking an agent lifts no order.
package plan
