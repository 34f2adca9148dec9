package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

// format is the value of --output.
type format string

const (
	formatText format = "text"
	formatJSON format = "json"
)

func (f *format) String() string { return string(*f) }
func (f *format) Type() string   { return "format" }

func (f *format) Set(s string) error {
	if *f = format(s); *f != formatText && *f != formatJSON {
		return errors.New("use text or json")
	}
	return nil
}

// wantsJSON reports whether the user asked for -o json.
func (a *app) wantsJSON() bool { return a.output == formatJSON }

// print prints a command's result: v under -o json, and otherwise what text writes.
func (a *app) print(v any, text func(w io.Writer)) error {
	var out strings.Builder
	if !a.wantsJSON() {
		text(&out)
	} else if err := json.NewEncoder(&out).Encode(v); err != nil {
		return err
	}
	return a.write(inert(out.String()))
}

// write puts a result on stdout. If that fails, the command may still have made its change, which status 1 would deny.
func (a *app) write(result string) error {
	if _, err := io.WriteString(a.stdout, result); err != nil {
		return outcomeUnknown(fmt.Errorf("cannot print the result; whatever the command has changed stands: %w", err))
	}
	return nil
}

// printf writes text to stdout.
func (a *app) printf(format string, args ...any) {
	fmt.Fprint(a.stdout, inert(fmt.Sprintf(format, args...)))
}

// notef writes progress or a warning to stderr, so that stdout holds only the result.
func (a *app) notef(format string, args ...any) {
	fmt.Fprint(a.stderr, inert(fmt.Sprintf(format, args...)))
}

// inert spells out the characters that a terminal would obey and not show. The spelling is JSON's, so JSON stays JSON.
func inert(s string) string {
	var out strings.Builder
	for _, r := range s {
		if r != '\n' && r != '\t' && (unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r)) {
			fmt.Fprintf(&out, `\u%04x`, r)
		} else {
			out.WriteRune(r)
		}
	}
	return out.String()
}

// oneLine keeps a user's text from passing for further rows or columns of our output.
func oneLine(s string) string { return inert(strings.Join(strings.Fields(s), " ")) }
