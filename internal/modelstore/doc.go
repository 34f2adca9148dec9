// Package modelstore keeps models on disk and moves them between machines, as verified chunks.
// HQ replicas, site agents and nodes use it alike: each fetches from some stores and serves others,
// also while its own download is under way. No byte is stored or passed on before its chunk's hash has been checked.
//
// A manifest lists the hashes of a model's chunks. The signed plan names the manifest's hash, so no source has to be trusted.
// A store copies the chunks that its other models have, resumes from what is on its disk, and mends damage chunk by chunk.
//
// A relay that its own disk or processor holds back says so, and its readers turn to another source (strain.go).
//
// One TCP connection crawls on a link that loses a packet in a thousand, and fills the queue of one that loses none.
// So a download across a link makes small requests on many connections, and paces them by the round trip (window.go).
//
// Replicas and agents sync a model before they count it as held. A node syncs about a minute later and checks every byte at
// each load, so a power cut within that minute costs it at most another download from within the plant.
package modelstore
