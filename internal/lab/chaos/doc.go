// Package chaos runs a lab through seeded storms of faults, under traffic and racing operators, and has the record checked.
//
// The seed fixes the faults and each operator's dice. The processes are real, so their timing differs from run to run.
//
// # The run
//
// Three plants have lines with two slots, one slot or both, and three lines that change product about every 20 s, half
// of the time unannounced. health_max_age is 8 s, and every link is tapped. One operator ships version after version, a
// quarter of them bad, while others race each other to change the fleet and its rollouts. Most versions fail to load on
// p03/l02 or kill its nodes, so that line lags. No wave requires it.
//
// Calm spells alternate with storms of up to ten overlapping faults, each up to 16 s long. Besides the lab's faults,
// storms bring cloned nodes, read-only disks, cold starts, rollbacks sent to a lone replica, overload, and frames that
// stall or crash models. Every other storm cuts a plant off from a wave that is ready to pass. A storm harms only the
// disks that the promises allow: a minority of replicas', and in each plant one agent's or any nodes'. After it, the
// fleet has three minutes for each step of its recovery.
//
// A replica's disk is then full, hung and failing in turn, alone or while another returns on an old or empty one. That
// needs strace.
//
// A larger version then goes down p01's tree past a slow disk, while an agent, a replica and a node are throttled. Once it
// serves, it meets an overload on throttled nodes, slows down on one line and outgrows its memory on another.
//
// The run closes with a rollout to every node, a cold start, a rollback with a revoked token at a stale replica, the real
// one at a deposed leader, and the rollback of a product that is not loaded. Meanwhile one name is broken for good, products
// come in repeating trays, and an older version must stand in for a frame. Last, all of HQ goes back to old or empty
// disks with a plant cut off. No line may then change its version, and a rollback must still reach every node. All
// replicas but one then go back once more, while that one's disk is full, and HQ must take changes with a bare majority.
//
// # Breaches
//
// Package check has the exact rules, and what each fault excuses. They apply to each model name.
//
//   - Saved changes: an acknowledged change is not on a majority's disks or is missing from the history, a refused one
//     is in it, the calls and reads are not linearizable, or an epoch falls.
//   - Verdicts: one is not what its version gives, its epoch does not allow that version, or a node goes to an older
//     version with no cause.
//   - Rollbacks: a node serves a version for a minute after its rollback, a cut-off plant keeps a candidate unmarked, a
//     line does not judge within 15 s and a load of a cold start, or HQ never decides a stop order or obeys a revoked token.
//   - Waves: one passes, and the tap has no fresh report of the candidate from some required node.
//   - Lines and parts: a part finds no node serving, or a part id or image goes up a link or into a replica's folder.
//     An unannounced changeover excuses a node until its first verdict, for at most 9 s.
//   - Products: a part is judged by another name's version, or by one that its node has reported as out of service.
//   - Slowness: a sound node lacks that version after two minutes, or a line is not back at full speed with it that long after its trouble.
//   - Revocations: after a storm, HQ or some machine's disk lacks that of a plant's token or machine.
//   - Labels: an acknowledged one is missing from either agent's disk.
package chaos
