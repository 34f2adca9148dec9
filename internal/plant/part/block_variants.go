package part

import (
	"slices"

	"kestrel/internal/plan"
)

// judgedBy is what a record says of the files behind its versions.
type judgedBy struct {
	variant, other plan.VariantName
	runner         string
}

func (r *Record) judgedBy() judgedBy { return judgedBy{r.Variant, r.OtherVariant, r.Runner} }

func hasVariants(records []Record) bool {
	return slices.ContainsFunc(records, func(r Record) bool { return r.judgedBy() != judgedBy{} })
}

// appendVariants ends a block with runs of like records: how many, and the number of their judgedBy. A new number is followed
// by its names. Earlier releases do not read that far.
func appendVariants(buf []byte, records []Record) []byte {
	var known []judgedBy
	for len(records) > 0 {
		by, run := records[0].judgedBy(), 1
		for run < len(records) && records[run].judgedBy() == by {
			run++
		}
		records = records[run:]
		if n := slices.Index(known, by); n >= 0 {
			buf = appendNumbers(buf, uint64(run), uint64(n))
			continue
		}
		buf = appendNumbers(buf, uint64(run), uint64(len(known)))
		buf = appendText(appendText(appendText(buf, string(by.variant)), string(by.other)), by.runner)
		known = append(known, by)
	}
	return buf
}

func (r *reader) variants(records []Record) {
	var known []judgedBy
	for len(records) > 0 {
		run, n := r.number(), r.number()
		if run == 0 || run > uint64(len(records)) || n > uint64(len(known)) {
			r.fail()
			return
		}
		if n == uint64(len(known)) {
			known = append(known, judgedBy{plan.VariantName(r.bytes()), plan.VariantName(r.bytes()), string(r.bytes())})
		}
		for i := range run {
			records[i].Variant, records[i].OtherVariant, records[i].Runner = known[n].variant, known[n].other, known[n].runner
		}
		records = records[run:]
	}
}

// CandidateVariant returns that of the version on trial, or "".
func (r *Record) CandidateVariant() plan.VariantName {
	switch r.Candidate {
	case VerdictSide:
		return r.Variant
	case OtherSide:
		return r.OtherVariant
	}
	return ""
}
