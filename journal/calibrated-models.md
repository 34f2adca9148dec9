# Simulated models that err as real ones do, and an oracle

**The problem.** The simulated versions catch 98% of the defects, and two equal ones disagree on 2%. Two equal networks on photographs of magnetic tiles catch 52%, and disagree on 11%. So every figure in the manual was too good, by an unknown factor.
The photographs are by Yibin Huang and co-authors ("Saliency of magnetic tile surface defects"), and the truth follows from their masks.

**The fit.** A pair of versions is its two rates of rejects and one odds ratio, which says how alike their errors are. We took the ratio from one pair, a network and its mirror image: 59 on defects and 180 on good parts.
The other pairs test it, on 8,000 defective frames. The shares are of all defects.

| Candidate | Recall | Lost, gained: real | Fitted |
|---|---|---|---|
| The mirror image | 0.522 | 0.058, 0.057 | 0.058, 0.057 |
| Trained without one class | 0.505 | 0.071, 0.053 | 0.067, 0.049 |
| A threshold too high | 0.443 | 0.126, 0.045 | 0.109, 0.029 |
| A wrong normalisation | 0.111 | 0.415, 0.003 | 0.414, 0.002 |
| Trained for longer | 0.570 | 0.054, 0.101 | 0.038, 0.085 |

The fit is a little too kind to a network that was trained anew, which shares fewer errors with the baseline than a mirror does.

| Option | Why, or why not |
|---|---|
| Keep recall 0.98, and share no misses | That gives 4% of disagreement at most |
| Replay the real scores | There are about 25 defective tiles, and their terms do not let us pass them on |
| Correlated normal scores | The same one parameter, but it needs a numerical integral for each pair. Not built |
| **An odds ratio** | Chosen. It has a closed form, and gives any recall its split into lost and gained defects |

`--calibrated` scales every case's recalls and false rejects, so a fall from 0.98 to 0.90 stays a loss of about 8%. The cases with `min_recall` mean nothing there.

**The oracle** knows where and when the version turns bad, and every chance before and after. It reads the same records and labels as the gate, in the same run, and holds at the odds of a line's alarm, 3,000.
It is a floor that no real test reaches. It pays nothing for not knowing the start, the size or the usual share. In the fleet it needs no label at all, since it knows that false rejects never drift.
