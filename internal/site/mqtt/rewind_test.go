package mqtt

import (
	"testing"

	"kestrel/internal/plant/part/seglog"
)

type restoredRecords struct{ agent }

func (*restoredRecords) RecordsEnd() seglog.Position { return seglog.Position{Offset: 100} }

func TestARestoredAgentPublishesFromItsFirstRecord(t *testing.T) {
	o := Options{Dir: t.TempDir() + "/mqtt", Records: &restoredRecords{}}
	o.Verdicts = true
	must(t, Rewind(o.Dir))
	p, err := Open(o)
	must(t, err)
	if p.feed.Cursor != (seglog.Position{}) {
		t.Errorf("it begins at %v", p.feed.Cursor)
	}
}
