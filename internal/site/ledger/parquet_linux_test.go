package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/site/ledger/archive"
)

// parquetRow is a record, with what its block's header would need to be made again.
type parquetRow struct {
	Part        string  `parquet:"part,delta"`
	Time        int64   `parquet:"time,delta"`
	Node        string  `parquet:"node,dict"`
	Boot        int64   `parquet:"boot,dict"`
	Seq         int64   `parquet:"seq,delta"`
	Sealed      int64   `parquet:"sealed,delta"`
	Uptime      int64   `parquet:"uptime,delta"`
	Epoch       int64   `parquet:"epoch,dict"`
	Rollout     int64   `parquet:"rollout,dict"`
	Version     string  `parquet:"version,dict"`
	Other       string  `parquet:"other,dict"`
	Score       float32 `parquet:"score,split"`
	Reject      bool    `parquet:"reject"`
	OtherReject bool    `parquet:"other_reject"`
	Flags       int32   `parquet:"flags,dict"`
}

func writeParquet(blocks [][]byte, groupRows int64, bloomBits uint) []byte {
	var file bytes.Buffer
	var decoder part.Decoder
	var rows []parquetRow
	w := parquet.NewGenericWriter[parquetRow](&file, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(groupRows),
		parquet.BloomFilters(parquet.SplitBlockFilter(bloomBits, "part")))
	for i, block := range blocks {
		h, records, _ := decoder.Decode(block)
		for _, r := range records {
			rows = append(rows, parquetRow{
				r.ID, r.Time.UnixMilli(), string(h.Node), int64(h.Boot), int64(h.Seq), h.Sealed.UnixMilli(), h.Uptime.Milliseconds(),
				int64(r.Epoch), int64(r.Rollout), string(r.Version), string(r.Other), r.Score, r.Reject, r.OtherReject, int32(r.Candidate),
			})
		}
		if len(rows) > 4096 || i == len(blocks)-1 {
			must(w.Write(rows))
			rows = rows[:0]
		}
	}
	must(0, w.Close())
	return file.Bytes()
}

func openParquet(data []byte) *parquet.File {
	return must(parquet.OpenFile(bytes.NewReader(data), int64(len(data)), parquet.SkipPageIndex(true)))
}

func mayHave(f *parquet.File, id string) (groups []parquet.RowGroup) {
	for _, group := range f.RowGroups() {
		if must(group.ColumnChunks()[0].BloomFilter().Check(parquet.ValueOf(id))) {
			groups = append(groups, group)
		}
	}
	return groups
}

// countIn reads only the column of ids.
func countIn(groups []parquet.RowGroup, id string) (found int) {
	values := make([]parquet.Value, 4096)
	for _, group := range groups {
		reader := parquet.NewColumnChunkValueReader(group.ColumnChunks()[0])
		for n, err := 0, error(nil); !errors.Is(err, io.EOF); {
			n, err = reader.ReadValues(values)
			for _, v := range values[:n] {
				if string(v.ByteArray()) == id {
					found++
				}
			}
		}
		must(0, reader.Close())
	}
	return found
}

// BenchmarkParquet compares Parquet with the archive's format on the same records. All times are CPU time.
func BenchmarkParquet(b *testing.B) {
	p, f := &plant{TB: b}, newFactory()
	var blocks [][]byte
	for f.parts() < *benchRecords {
		blocks = append(blocks, f.blocks()...)
	}
	n, samples := float64(f.parts()), f.samples[:20]
	cpu := func(work func()) float64 {
		before := p.cost().cpu
		work()
		return p.cost().cpu - before
	}
	report := func(name string, size int64, write, scan, find, probe, vain float64) {
		const kept = 2000 * 86400 * 90
		fmt.Printf("%s: %.1f B, write %.0f ns, scan %.0f ns, read of a hit %v; for 90 days, probes %v and %.2f groups read in vain\n", name,
			float64(size)/n, write/n, scan/n, time.Duration(find/20), time.Duration(probe), vain*kept/n)
	}
	fmt.Printf("log: %.1f B\n", float64(size(blocks)+10*len(blocks))/n)
	const probes = 200_000
	for _, c := range []struct {
		rows int64
		bits uint
	}{{1 << 17, 32}, {1 << 20, 16}, {1 << 20, 32}} {
		var data []byte
		write := cpu(func() { data = writeParquet(blocks, c.rows, c.bits) })
		file, vain := openParquet(data), 0
		scan := cpu(func() {
			reader, rows := parquet.NewGenericReader[parquetRow](file), make([]parquetRow, 4096)
			for _, err := reader.Read(rows); err == nil; {
				_, err = reader.Read(rows)
			}
		})
		find := cpu(func() {
			for _, s := range samples {
				if countIn(mayHave(file, s.Part), s.Part) != 1 {
					b.Fatal("a part is missing")
				}
			}
		})
		probe := cpu(func() {
			for i := range probes {
				vain += len(mayHave(file, id(i)))
			}
		})
		report(fmt.Sprint("parquet ", c), int64(len(data)), write, scan, find, probe/probes*2000*86400*90/n, float64(vain)/probes)
		filter := file.Metadata().RowGroups[0].Columns[0].MetaData.BloomFilterOffset
		clear(data[filter+64:][:file.RowGroups()[0].ColumnChunks()[0].BloomFilter().Size()-64])
		fmt.Println("  groups found with a zeroed filter, and no error:", len(mayHave(openParquet(data), samples[0].Part)))
	}

	log := must(archive.Open(b.TempDir(), segmentSize))
	for _, block := range blocks {
		p.check(log.Append(block))
	}
	p.check(log.RotateAfter(0))
	write := cpu(func() {
		for d := must(log.Seal(b.Context())); d != nil; d = must(log.Seal(b.Context())) {
			p.check(log.Commit(d))
		}
	})
	search := func(wants ...archive.Want) {
		p.check(archive.Search(b.Context(), log.Snapshot(), archive.Query{Any: wants}, func(entries []seglog.Entry) (err error) {
			var decoder part.Decoder
			for _, e := range entries {
				_, _, err = decoder.Decode(e.Data)
			}
			return err
		}, func(err error) error { return err }))
	}
	find := cpu(func() {
		for _, s := range samples {
			search(archive.Want{ID: s.Part})
		}
	})
	var absent []archive.Want
	for i := range probes / 10 {
		absent = append(absent, archive.Want{ID: id(i)})
	}
	const filesOf90Days = 150
	probe := cpu(func() { search(absent...) }) / float64(len(absent)*(len(log.Files())-1)) * filesOf90Days
	report("archive", log.Size(), write, cpu(func() { search() }), find, probe, n/(1<<40))
}
