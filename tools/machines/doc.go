// Command machines times rollouts and rollbacks on a fleet of separate machines.
//
// Every host runs it with the same arguments but for --host, and works out its own part from them. The hosts follow one
// timetable, and tell each other nothing but the time. It drives kestrel through the documented commands and files,
// so it can time any release.
//
// # Use
//
// Build it, found a cluster, and copy the cluster's folder and both programs to every host. The folder has the cluster's
// keys, so use hosts on which nothing else matters. Shape the links yourself. Hosts need TCP ports 7400 to 7402 and 9000
// to 12999, and the operator UDP port 7399.
//
//	go build ./tools/machines
//	kestrel hq init cluster --replicas hq1:7400,hq2:7400,hq3:7400
//
// Run this on each host, with its own name, and with one START a minute ahead, in Unix seconds. Then gather the results.
//
//	./machines run --host NAME --kestrel ./kestrel --cluster cluster --work run1 --results NAME.json \
//	  --operator desk --plants a,b,c --nodes 125 --start START --cases plain:10,kill:10,wait:5
//	./machines report *.json
//	./machines phases *.json
//
// "phases" says when half, 90% and all of the machines had fetched, loaded, served and left each version, by their logs.
// It also says how the plants' hosts spent their cores and links until the 90%, and which hosts had the last machines.
//
// "--plants a+b+c" is one plant with its nodes on b and c. The script namespaces, in this folder, plays the hosts on one
// machine: "tools/machines/namespaces ./machines ./kestrel 6 4 16 --cases plain:7 --lead 7s".
//
// One part in 20 is defective. Nine in ten rejects get a label after 1 s, and a quarter of the passes after 3 s. The
// report fails if a verdict or stamp was wrong, a part went unjudged, or a line had no verdict in time for 0.5 s.
//
// # Cases
//
// A third field, as in gated:1:36m, is the time from a rollout's start to its rollback.
//
//   - plain, wait: a rollback without and with --wait.
//   - leader: it comes as HQ's leader is killed.
//   - kill, freeze: it comes as the leader and an agent of each plant are killed or frozen.
//   - minority: it comes as HQ loses its majority.
//   - firewall: it finds every open connection dropped. This needs root and nft.
//   - unloaded: it must load its fallback, of --size bytes.
//   - gated: as leader, after a rollout through the default waves and gate. With 24 plants, allow 36 minutes to reach
//     the last wave, or shorten min_soak with --soak.
//   - drop: a promoted version begins to miss half of all defects, and the gate must stop it. The time counts from then.
package main
