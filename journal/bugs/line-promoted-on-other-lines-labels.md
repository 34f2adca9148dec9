# A line on which the version was blind was promoted on other lines' labels

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** On the bench one blind line of 600 was promoted in a fifth of the runs. On real processes a line of one-slot nodes caught none of 208
defects, and every wave passed.

**Cause.** After the first wave the gate tested plants. Only split lines had to pass by themselves.

**Fix.** `hearOwnLabels` holds each line until its own labels rule out a loss of half. 10,000 parts count as one caught defect, so that a line with no defects
passes. The wait is routine, and calls a person after an hour's work without a label that counts. A line that has been idle for an hour is let go, unless it has
no second opinions, since then nothing watches it afterwards.

**Test.** `TestDecide`, `own_labels.txtar`, and the bench's blind rows. The first was seen to fail with the fix taken out.

**Cost.** An equal model ships in hours, not in one; with small labs it takes about a day. docs/gate-figures.md has the figures. Each bench run takes several times as
long, so the tables have fewer runs.

**Tried and dropped.** Letting a line go as soon as its parts stop counting as fresh, after five minutes, was dropped on paper: every lunch break would have
freed all lines at once. A night still does.
