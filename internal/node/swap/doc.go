// Package swap decides what a node serves, loads and downloads, and when it may leave its line to swap.
//
// It does no I/O and reads no clock. The caller reports each event to a Node, then calls Step and carries out the Orders.
// Times are durations on one machine's clock.
//
// # What serves
//
// A node serves its line's offer on HQ's lease. Otherwise it serves the newest taken release that is no newer than one it has
// served, then any taken release, and last any other release, with every verdict marked (choice.go).
//
// # Turns
//
// A node with two slots loads beside the serving version, and switches between two verdicts. One with one slot must leave
// service, and does so only if min_serving_per_line mates stay and fewer than max_unavailable_per_line are leaving.
// A line mate does not stay if it is silent, in maintenance, leaving, told to stop, held up by a frame, or only just back.
// In a tie, the earlier in the roster goes first (turn.go, census.go).
//
// A load can kill its machine, so one node of a line tries each version before the others. After an error one more node
// tries, and after a death the same node tries once more. Then the line gives up, and the failed node retries with backoff.
// A load does not show that a version reads the line's frames, so the last one-slot node keeps the old version, as
// waiting_for_part, until a line mate has judged a part or a copy of one. Verdicts on copies leave no record (parts.go).
//
// In a rollback, a node that must load its fallback marks every verdict, and steps aside once a line mate serves a sound version.
// It then passes its parts on to that one (substitutes.go).
// One that cannot load it takes a turn to stop. The line's last nodes stay on the withdrawn version, as refused (goal.go).
//
// # Booting
//
// A node stamps an epoch once the plan is on its own disk, an agent's and another node's, and shows no_copy until then.
// At a boot it takes the highest plan and every stop order that it can find. It starts at once on the word of HQ, of all
// agents or of all other nodes, after StartPatience on one answer, and with no answer only on an operator's command.
// After a start on one answer it marks its verdicts, until it has the others or that command.
// So no epoch falls if all disks are intact, nor with one old disk if the copy's node answers in time (stamp.go, start.go).
package swap
