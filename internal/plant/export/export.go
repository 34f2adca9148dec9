// Package export writes records as Parquet, which a plant's own tools can open.
package export

import (
	"encoding/json"
	"errors"
	"io"
	"strings"

	"github.com/parquet-go/parquet-go"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

const (
	// rowsPerGroup bounds the memory of the writer and of readers.
	rowsPerGroup = 500_000
	rowsPerWrite = 1024
)

// Row is one verdict. What is optional is null if the record has none.
type Row struct {
	Part          string   `parquet:"part,delta"`
	Time          int64    `parquet:"time,timestamp(millisecond),delta"`
	Line          string   `parquet:"line,dict"`
	Node          string   `parquet:"node,dict"`
	Model         string   `parquet:"model,dict"`
	Version       string   `parquet:"version,dict,optional"`
	Verdict       string   `parquet:"verdict,dict"`
	Score         *float32 `parquet:"score,optional"`
	Reinspect     bool     `parquet:"reinspect"`
	Other         string   `parquet:"other,dict,optional"`
	SecondOpinion string   `parquet:"second_opinion,dict,optional"`
}

// Writer writes one file.
type Writer struct {
	file *parquet.GenericWriter[Row]
	rows []Row
	// Rows counts those so far.
	Rows int
}

// NewWriter begins a file.
func NewWriter(to io.Writer) *Writer {
	return &Writer{file: parquet.NewGenericWriter[Row](to, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowsPerGroup))}
}

// Write adds a record.
func (w *Writer) Write(node fleet.NodeID, r *part.Record) error {
	v := r.Verdict(node)
	row := Row{
		Part: strings.ToValidUTF8(r.ID, "\ufffd"), // or readers refuse the whole file
		Time: r.Time.UnixMilli(), Line: string(node.Line()), Node: string(node), Model: r.Model.String(),
		Version: string(v.Version), Verdict: v.Verdict, Reinspect: v.Reinspect, Other: string(v.Other), SecondOpinion: v.Second,
	}
	if r.Scored {
		row.Score = new(r.Score)
	}
	w.rows = append(w.rows, row)
	w.Rows++
	if len(w.rows) < rowsPerWrite {
		return nil
	}
	return w.flush()
}

func (w *Writer) flush() error {
	_, err := w.file.Write(w.rows)
	w.rows = w.rows[:0]
	return err
}

// Close ends the file. It keeps the gaps in its metadata, for whoever opens it years later.
func (w *Writer) Close(gaps []part.Gap) error {
	text, err := json.Marshal(append([]part.Gap{}, gaps...))
	w.file.SetKeyValueMetadata("kestrel.gaps", string(text))
	return errors.Join(err, w.flush(), w.file.Close())
}
