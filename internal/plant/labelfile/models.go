package labelfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A file may have a column of results for each model. One model's good view must not count for the others.

// chooseModel settles which model the rows are about that name none.
func (f *File) chooseModel() error {
	if err := f.checkModelOfResult(); err != nil {
		return err
	}
	f.options.Model = cmp.Or(f.options.Model, f.mapping.ResultModel)
	_, found := f.columns[Model]
	if _, named := f.mapping.Columns[Model]; found || named {
		return nil
	}
	f.options.Model = cmp.Or(f.options.Model, f.options.Known.model(f.name(f.columns[Result])))
	return f.checkResultIsOfParts()
}

// checkModelOfResult refuses to save one model's column of results for another.
func (f *File) checkModelOfResult() error {
	column, meant := f.columns[Result], []string{f.mapping.ResultModel}
	if f.mapping.ResultModel == "" {
		meant = slices.DeleteFunc(slices.Clone(f.options.Known.Models), func(model string) bool { return !namedAfter(f.header[column], model) })
	}
	if len(meant) == 0 {
		meant = slices.DeleteFunc(slices.Clone(f.options.Known.Models), func(model string) bool { return !mentions(f.header[column], model) })
	}
	if f.options.Model == "" || len(meant) == 0 || slices.ContainsFunc(meant, func(model string) bool { return sameWord(model, f.options.Model) }) {
		return nil
	}
	return fmt.Errorf("the column %s is about the model %.40s, not %.40s: give --%s and --%s", f.quote(column), meant[0], f.options.Model, Result.Flag(), FlagResultModel)
}

// checkResultIsOfParts asks about a column of results whose name has a model's in it, or else one word of a model's.
func (f *File) checkResultIsOfParts() error {
	column := f.columns[Result]
	words := qualifiers(f.header[column])
	var whole, partly []Answer
	for _, model := range f.options.Known.Models {
		a := answer(FlagResultModel, model, "it is about the view of %s", model)
		if namedAfter(f.header[column], model) {
			whole = append(whole, a)
		} else if slices.ContainsFunc(qualifiers(model), func(word string) bool { return slices.Contains(words, word) }) {
			partly = append(partly, a)
		}
	}
	answers := whole
	if answers == nil {
		answers = partly
	}
	if answers == nil || f.options.Model != "" {
		return nil
	}
	answers = append(answers[:min(len(answers), maxAnswers-1)], answer(Model.Flag(), "", "it is about whole parts"))
	return ask(answers, "the column %s is named like a model, so it may not be about whole parts", f.quote(column))
}

// qualifiers returns the words of a name, less those that only say "result".
func qualifiers(name string) (words []string) {
	for word := range strings.FieldsFuncSeq(strings.ToLower(name), separates) {
		for _, result := range neutralNames {
			word = strings.TrimPrefix(strings.TrimSuffix(word, result), result)
		}
		if word != "" && !Result.isCalled(word) {
			words = append(words, word)
		}
	}
	return words
}

// namedAfter reports whether the column's name is the model's, apart from words that only say "result".
func namedAfter(column, model string) bool {
	own := strings.Join(qualifiers(model), "")
	return own != "" && own == strings.Join(qualifiers(column), "")
}

// mentions reports whether the column's name has every word of the model's, among others.
func mentions(column, model string) bool {
	words, own := qualifiers(column), qualifiers(model)
	return len(own) > 0 && !slices.ContainsFunc(own, func(word string) bool { return !slices.Contains(words, word) })
}
