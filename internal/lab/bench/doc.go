// Package bench measures rollback and delivery on a lab of real processes, from the cameras' side and at the links.
// Every verdict is checked, and a run with a breach gives no figure.
//
// An unjudged part is excused only while a benchmark overloads the machine on purpose: as a whole fleet starts or takes
// a version, with shared processes, and in Commands, Leader and Crowd.
//
// Rollback runs from the start of the command's process until a camera last gets a verdict of the bad version, which
// every node was serving as a candidate. With over 48 nodes a core, lines get a tenth of their parts while all nodes
// start. Rollouts and rollbacks have full traffic. Nodes on lines without traffic are accounted for by
// HQ's confirmations, by one part each afterwards and, in shared processes, by the time of the switch in their logs.
//
// Delivery runs from the start of the command's process until HQ knows that the last node has the verified model, so it
// includes one report. The link's payload counts both directions.
//
// Commands times whole processes, and views and pages as requests, while the fleet runs a candidate. It ends with a
// backup, restarts and a restore. Each week of its history has a rollout, and every tenth is rolled back.
//
// Leader follows a version through the default waves, its promotion and a rollback, with the fleet's page open and the
// metrics scraped every 5 s. All plants but one are stand-ins, which poll and report by a real agent's rules. They have
// no delay, send no reference counts and keep no copy of HQ's log.
//
// Crowd confines a lab's nodes and agents to a few cores, and counts late parts and context switches stage by stage.
//
// Storm starts a process for each rollback, and times the serving version's as Rollback does. The others were never rolled out.
//
// Node sends images to nodes that run two tiny models each, and reports their latency, memory and idle CPU.
package bench
