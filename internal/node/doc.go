// Package node is the role that judges parts. It is a thin loop around the rules in package swap: each event goes to
// the rules under one lock, and a goroutine for each kind of work follows their orders.
//
// # A part
//
// The serving version and the second opinion score a part at the same time. The verdict waits for the second opinion
// until 15/16 of the deadline, counted from the request's first byte, unless nine in ten come later than that. When 3 of
// 20 parts with a second opinion are late or refused, second opinions pause for 20 parts, and for up to 300 if that recurs.
//
// If the node moves forward meanwhile, the good version that began the part gives the verdict. If it falls back, the
// fallback's second opinion becomes the verdict, and only a part that had none is scored again.
//
// # A frame that the version cannot read
//
// The previous good version judges it, if that is loaded. A version that fails on over one part in 1,000 goes on serving,
// but is the one to lose its slot to the next rollout. Doubtful frames count a tenth as much.
//
// If no loaded version reads the frame, the answer is 400, or 503 where a line mate may have another version: the node lags,
// a shadow has its older version's slot, or it has one slot and a version that is still unproven. A one-slot node goes
// back if its first ten parts all fail. A station's retries do not count, and files that do not decode must go on for 5 s.
//
// # A frame that stalls or crashes a model
//
// A part is slow once the runner has spent three quarters of the deadline on it, and twice its usual time. The node then
// warns its line mates, and sends new parts away while one of them is free. It also warns them before it answers for a crash.
// For a minute, a line mate gives those bytes to a model only while two others stay, or one if the frame has harmed it
// already. Once the frame has held up two nodes, no other takes it.
//
// A model that died on a part is loaded again at once if the other version died on it too, or if it is a good version
// that had judged other parts. A candidate is excused once in ten minutes, if no other version scored the part.
package node
