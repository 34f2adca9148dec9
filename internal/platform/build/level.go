package build

// Level numbers what builds understand, so that machines of two releases can work together. Every machine reports its
// build's level. The fleet has one too, which HQ raises only when every replica has reached it, and which plans repeat.
// No build may write a format that the level before it cannot read, until the fleet is at its level.
//
//   - 0: release 5 and earlier, which report no level. A replica drops the fields of HQ's state that it does not know.
//     HQ's log and backups have format 2.
//   - 1: release 6. It knows levels. HQ's log and backups have format 3, which level 0 refuses.
//     A line's cameras may have views and ids_come_round.
//     A node may have tags of its own. A plan may be in sections.
//     An agent passes on its nodes' levels, and the cause waiting_for_lift.
//     HQ's log has how far a silent agent's totals had come.
//     A version may have variants, and bring a runner that an admin has allowed.
//     HQ's past may be in an archive.
//
// Add to the list whatever comes to need a level.
const Level = 1
