package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"

	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
	"kestrel/internal/site/backup"
	"kestrel/internal/site/references"
)

func (o *fullOrdeal) exists(f fact) bool { return o.sound[o.agents[0]][f] || o.sound[o.agents[1]][f] }

// facts returns, in order, those that some agent has on its disk, whether or not it runs.
func (o *fullOrdeal) facts(kinds ...string) []fact {
	all := slices.AppendSeq(slices.Collect(maps.Keys(o.sound[o.agents[0]])), maps.Keys(o.sound[o.agents[1]]))
	all = slices.DeleteFunc(all, func(f fact) bool { return len(kinds) > 0 && !slices.Contains(kinds, f.kind) })
	slices.SortFunc(all, func(a, b fact) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.id, b.id)) })
	return slices.Compact(all)
}

func (o *fullOrdeal) expectAll(answer string, a *machine, want []fact, got map[fact]bool) {
	o.Helper()
	for _, f := range want {
		if !got[f] {
			o.Fatalf("the %s of %s passes for whole without the %s of %s", answer, a.name, f.kind, f.id)
		}
	}
	o.whole[answer] += len(want)
}

// checkAnswers draws their order, since only the first reader meets new damage.
func (o *fullOrdeal) checkAnswers() {
	checks := []func(){o.checkTraces}
	for _, a := range o.running(o.agents) {
		checks = append(checks, func() { o.checkFinds(a) }, func() { o.checkFeed(a) }, func() { o.checkList(a) }, func() { o.takeBackup(a) })
	}
	for _, i := range o.rand.Perm(len(checks)) {
		checks[i]()
	}
}

// checkFirstTraceAfterDamage accepts none of the plant's earlier gaps as an excuse, since by now those cover most rows.
func (o *fullOrdeal) checkFirstTraceAfterDamage(a *machine) {
	o.other(a).stop() // or its pull might meet the damage first
	before, known := o.trace(a, part.Query{Every: true})
	o.flipIn(a, recordsName+"/[0-9a-f]*")
	after, gaps := o.trace(a, part.Query{Every: true})
	isNew := func(g part.Gap) bool { return g.Cause == part.Damaged || !slices.Contains(known, g) }
	if len(after) < len(before) && !slices.ContainsFunc(gaps, isNew) {
		o.Fatalf("damage has taken %d of %d rows from the trace of %s, which names no gap for that", len(before)-len(after), len(before), a.name)
	}
}

func (o *fullOrdeal) checkFinds(a *machine) {
	history := func(id string) (part.History, error) {
		trace, err := o.openTrace(part.QueryOfPart(id), a)
		if err != nil {
			return part.History{}, err
		}
		defer trace.Close()
		return trace.History(func(string, string) (io.ReadCloser, error) {
			found, err := a.ledger.LabelsOf(o.Context(), id)
			return io.NopCloser(bytes.NewReader(must(json.Marshal(found)))), err
		})
	}
	// Those that only the other agent is known to have come first.
	labels := o.facts(labelled)
	o.rand.Shuffle(len(labels), func(i, j int) { labels[i], labels[j] = labels[j], labels[i] })
	labels = append(slices.DeleteFunc(slices.Clone(labels), func(f fact) bool { return o.sound[a][f] }), labels...)
	for _, f := range labels[:min(len(labels), 4)] {
		h, err := history(f.id)
		if rpc.StatusOf(err) == http.StatusServiceUnavailable {
			continue
		}
		o.check(err)
		if len(h.Verdicts) > 1 || len(h.Verdicts)+len(h.Gaps) == 0 {
			o.Fatalf("%s finds %+v", a.name, h)
		}
		// A crash long ago is no excuse for a label.
		if !slices.ContainsFunc(h.Gaps, func(g part.Gap) bool { return g.Cause == part.Uncopied || g.Cause == part.Unreachable }) {
			o.expectAll("find", a, []fact{f}, map[fact]bool{f: len(h.Labels) > 0})
		}
	}
}

func (o *fullOrdeal) readFeed(a *machine, cursor string) (map[fact]bool, part.Feed) {
	parts, last := o.follow(a, cursor)
	got := map[fact]bool{}
	for _, id := range parts {
		got[fact{judged, id}] = true
	}
	return got, last
}

func (o *fullOrdeal) checkFeed(a *machine) {
	if got, feed := o.readFeed(a, ""); !feed.Partial {
		o.expectAll("feed", a, o.facts(judged), got)
	}
	got, feed := o.readFeed(a, o.cursor)
	maps.Copy(o.fed, got)
	if o.cursor = feed.Cursor; !feed.Partial {
		o.expectAll("feed after a cursor", a, o.facts(judged), o.fed)
	}
}

// listReferences returns an import or a removal for each id, and the ids whose images the agent cannot get.
func (o *fullOrdeal) listReferences(a *machine) (got map[fact]bool, lost []string, partial bool) {
	lib, got := o.libraries[a], map[fact]bool{}
	for n := range masters {
		got[fact{removed, master(n)}] = true
	}
	listing := must(lib.List(o.Context(), references.Query{Line: "l01"}))
	for _, r := range listing.References {
		got[fact{imported, r.ID}], got[fact{removed, r.ID}] = true, false
		if _, err := lib.Frame(o.Context(), "l01", r.Key); err != nil {
			lost = append(lost, r.ID)
		}
	}
	return got, lost, listing.Partial
}

func (o *fullOrdeal) checkList(a *machine) {
	if got, _, partial := o.listReferences(a); !partial {
		o.expectAll("list", a, o.facts(imported, removed), got)
	}
}

// wholeBackup is one for which the command would exit 0, with the facts that the plant had then.
type wholeBackup struct {
	file  []byte
	facts []fact
}

// takeBackup takes the steps of the agent's handler.
func (o *fullOrdeal) takeBackup(a *machine) {
	var file bytes.Buffer
	ctx, lib, w := o.Context(), o.libraries[a], must(backup.NewWriter(&file, backup.Header{Plant: "p01", Time: shift}))
	if !a.ledger.BackupMayLack(ctx) && !lib.MayLack(ctx) &&
		errors.Join(a.ledger.Gather(ctx), a.ledger.Backup(ctx, w, ".", false), lib.Backup(ctx, w, referencesOf("."), false), w.Close()) == nil {
		o.Logf("backup %d is of %s", len(o.backups), a.name)
		o.backups = append(o.backups, wholeBackup{file.Bytes(), o.facts()})
	}
}

func (o *fullOrdeal) restore(a *machine, b wholeBackup) {
	a.stop()
	saved := a.dir + ".restoring"
	o.check(must(backup.NewReader(bytes.NewReader(b.file))).Extract(saved))
	o.check(errors.Join(Restore(saved, a.dir), references.Restore(referencesOf(saved), referencesOf(a.dir)), os.RemoveAll(saved)))
	o.start(a)
}

func (o *fullOrdeal) restoreSome(a *machine) {
	if n := o.rand.IntN(1 << 20); len(o.backups) > 0 {
		o.Logf("restoring backup %d", n%len(o.backups))
		o.restore(a, o.backups[n%len(o.backups)])
	}
}

// checkBackup restores it to an empty disk, with no other machine running.
func (o *fullOrdeal) checkBackup(b wholeBackup) {
	for _, m := range slices.Concat(o.nodes, o.agents) {
		o.wipe(m)
	}
	a := o.agents[0]
	o.restore(a, b)
	got, lost, _ := o.listReferences(a)
	if len(lost) > 0 {
		o.Fatalf("a backup passes for whole without the images of %v", lost)
	}
	records, _ := o.readFeed(a, "")
	maps.Copy(got, records)
	for _, label := range storedEntries(a) {
		got[fact{labelled, label.Part}] = true
	}
	o.expectAll("backup", a, b.facts, got)
}
