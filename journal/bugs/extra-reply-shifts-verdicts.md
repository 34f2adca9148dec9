# One extra reply gave every later part the previous part's verdict

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** A runner answered one part with an error and then a score. With good and defective parts in turn, 50 of 50 defective ones were then
passed.

**Cause.** Whatever was in the socket was taken for the answer.

**Fix.** The node looks at the socket before it sends a part, and kills a runner that has written unasked. That alone is a race after a refusal,
because the check of the runner follows at once and can take the extra reply for its own. So if that check gets another answer than the warm-up did,
the node waits for twice the usual time and 100 ms, and looks again.

**Test.** `TestAReplyThatNobodyAskedForIsNoPartsVerdict` and the last fault of `TestARunnerThatAPartLeavesBrokenHasDiedOfIt`, which failed first.

**Cost.** One system call a part. A runner whose rounding varies pauses after each part that it fails. The protocol has no numbers for its messages,
so an extra reply that comes only after the next part has been sent is found at the first pause between parts, and not before.

**Second look.** A tester of this fix, a model, showed what the pause costs. With a runner of 12 ms whose scores vary by 1e-5, and a NaN for one part in
ten, about 260 of 270 ordinary parts were late (one quick trial): the node slept while it held the model's only turn. The pause and the comparison of
replies are gone. The check now sends only the frame's length, waits until the kernel says that the runner has read it, and looks at the socket before
it sends the rest. A runner that reads the next request is done with the last, so anything in the socket then is a reply too many, however late. I did
not try a tolerance for rounding: it would pause for some runners still, and miss an extra reply that is near the warm-up's.
**Undone.** A model that tested this on real processes wrote a detector's runner that replies at once, and then tidies up for 150 ms, as release 2's manual allows. Every good part has the same reply, an empty list.
29 of 30 parts were late, against none with release 2, and no gate tries a version that already serves. Making a rightful runner late is worse than one wrong verdict from a runner that breaks the protocol, so the hold is gone,
and its test is expected to fail again. A bound on the hold was weighed: it would cost such a line that time on every part, and cover only some extra replies.

`TestAFailedPartMakesTheNodePauseForNoRunnerWhoseRoundingVaries` failed first. `TestARunnerThatAPartLeavesBrokenHasDiedOfIt` has a new fault, an extra
reply after 150 ms, which guards the new way and did not fail before. The check takes about a millisecond longer than an inference. On macOS, and with a
runner that reads ahead in another thread, the wait shows nothing, and an extra reply is found as any late one is.

**Third look.** An extra reply after a part that had not failed still became the next part's verdict, if that part was sent first. Now every request is sent in two
steps, which deletes the special call for failed parts. The wait is in pauses from 20 µs, since Go's own sleep would add a millisecond to each part. A runner that reads
nothing until a frame is whole shows that in its warm-up, which takes it 2 s longer, and is not waited for again.
The median of `BenchmarkONNXVerdict/example` rose from 230-286 µs to 356-430 µs, in three alternate runs on a busy machine.
`TestAReplyThatComesWhileTheNextPartWaitsIsNotItsVerdict` failed first. What is left has no fix in these protocols: a runner that reads a part and then writes an old
reply has sent the same bytes as one that gives that part the old score. It is killed at the next part, so one verdict is wrong.

**Fourth look.** That proof was too quick: the bytes are the same only until the true answer follows. A reply that equals the one before is now held until the runner has read the next frame's length,
which the node can send ahead because all of a model's parts have one size. A runner that still owes an answer writes it first, and is killed, and the part goes elsewhere.
`TestAnExtraReplyThatComesLateIsNoPartsVerdict` failed first. The wait that the next part would have had moves before this verdict, so whatever a runner does after such a reply now makes
it later. That is why other replies are not held. A runner that reads ahead in another thread, or only whole frames, is still not covered, and nothing is on macOS.

`TestAFailedPartMakesTheNodePauseForNoRunnerWhoseRoundingVaries` failed once in 450 runs with three of them on one core. From reading, a runner that took over a millisecond to wake made the node
use Go's sleep, which that test counts. The wait now uses one kind of pause throughout.
