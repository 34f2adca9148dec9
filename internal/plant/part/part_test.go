package part

import (
	"bytes"
	"context"
	"encoding/csv"
	"io"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"

	"kestrel/internal/fleet"
)

func TestTraceCutShortIsAnError(t *testing.T) {
	var whole bytes.Buffer
	w := TraceWriter{W: &whole}
	_, _, _ = w.Begin(Account{}), w.Block(EncodeBlock(Header{}, []Record{{Version: "v2"}}), ClockError{}), w.End([]Gap{{Cause: Damaged}})
	for size := range whole.Len() + 1 {
		trace, err := OpenTrace(t.Context(), Query{Version: "v2"}, []string{"agent"}, func(context.Context, string) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(whole.Bytes()[:size])), nil
		})
		var gaps []Gap
		if err == nil {
			err = trace.Each(func(fleet.NodeID, *Record) error { return nil })
			trace.Close()
			gaps = trace.Gaps
		}
		if (err == nil) != (size == whole.Len()) || err == nil && len(gaps) != 1 {
			t.Errorf("%d of %d bytes: %v, %v", size, whole.Len(), gaps, err)
		}
	}
}

func FuzzTraceRowsAreThoseOfTheCSVLibrary(f *testing.F) {
	for _, text := range []string{"", "A-1", `\.`, "a,b", `a"b`, " a", "\u00a0a", "a\rb", "10LOT\x1d21"} {
		f.Add(text, "p01/l01/n1")
		f.Add("A-1", "p01/"+text+"/n1")
	}
	f.Fuzz(func(t *testing.T, id, name string) {
		var got, want bytes.Buffer
		table, rows := NewScoredTraceCSV(&got), [][]string{traceColumns}
		for _, node := range []fleet.NodeID{"p01/l02/n1", fleet.NodeID("p" + name), "p01/l02/n1"} {
			r := Record{ID: id, Time: time.UnixMilli(42), Scored: true, Score: 0.5}
			rows = append(rows, []string{IDCell(id), "1970-01-01T00:00:00.042Z", string(node.Line()), string(node), "", "0.5"})
			_ = table.Write(node, &r)
		}
		_, _ = table.Flush(), csv.NewWriter(&want).WriteAll(rows)
		if got.String() != want.String() {
			t.Fatalf("got %q, want %q", &got, &want)
		}
	})
}

func FuzzTraceCSVIsInert(f *testing.F) {
	for _, id := range []string{"A-1", "=1+1", " @x", "-5", "a;=1", "\t=1", "a\n=1", "\x1b[2J", "\xff", `a;"=1`, "é\u202e", "A;-5", "'=A", "10LOT\x1d21", `A\x1d`, `A\x5cx1d`, `ASM\frame`, "\\\x1d"} {
		f.Add(id, int64(1_772_431_200_042))
	}
	f.Fuzz(func(t *testing.T, id string, milli int64) {
		var out bytes.Buffer
		table, at := NewTraceCSV(&out), time.UnixMilli(milli)
		_, _ = table.Write("p01/l01/n1", &Record{ID: id, Time: at, Other: "v1", OtherReject: true}), table.Flush()
		rows, err := csv.NewReader(&out).ReadAll()
		if err != nil || len(rows) != 2 || !slices.Equal(rows[1][1:], []string{at.UTC().Format(timeLayout), "p01/l01", "p01/l01/n1", "reject"}) {
			t.Fatalf("got %q, %v", rows, err)
		}
		if back := CellID(rows[1][0]); back != id && utf8.ValidString(id) {
			t.Fatalf("%q became %q, and came back as %q", id, rows[1][0], back)
		}
		for cell := range strings.SplitSeq(rows[1][0], ";") {
			if strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 || strings.ContainsFunc(cell, unicode.IsControl) {
				t.Fatalf("%q became %q", id, rows[1][0])
			}
		}
	})
}
