package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

var filterNames = []string{"defective", "good", "imported", "collected", "class"}

// filterFlags adds the flags that narrow a list of references, and returns their test.
func filterFlags(cmd *cobra.Command) func(reference.Listed) bool {
	defective, good := truthFlags(cmd, "only defective parts", "only good parts")
	imported, collected := cmd.Flags().Bool("imported", false, "only those that people added"), cmd.Flags().Bool("collected", false, "only live parts")
	cmd.MarkFlagsMutuallyExclusive("imported", "collected")
	class := cmd.Flags().String("class", "", "only this class of defect")
	return func(r reference.Listed) bool {
		return (!*defective || r.Defective) && (!*good || !r.Defective) &&
			(!*imported || r.Origin == reference.Imported) && (!*collected || r.Origin == reference.Collected) &&
			(*class == "" || strings.EqualFold(*class, r.Class))
	}
}

func (a *app) referencesListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "Count each line's references, or list those of one line",
		Example: "  kestrel plant references list --line l01 --imported --save backup/",
		Args:    arguments(0, 0),
	}
	a.listReferences(cmd, drawReferences)
	return cmd
}

func (a *app) referencesMissedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "missed VERSION",
		Short: "List the defects that the old version catches and this one misses",
		Long: `Lists the defective references that the version passed and the one before it rejected, and the live parts of which the
same is true. With --save it writes their images into a folder, for whoever trains the model in this plant.`,
		Example: "  kestrel plant references missed v42 --save missed/",
		Args:    arguments(1, 1),
	}
	a.listReferences(cmd, func(p *page, listing reference.Listing) {
		p.line(strong.of("It is known to miss %s that the version it was compared with caught.", prose.Count(len(listing.References), "defect")))
		var counts []string
		for _, s := range listing.Lines {
			if s.Defective > 0 {
				counts = append(counts, fmt.Sprintf("%s %d", s.Line, s.Defective))
			}
		}
		if len(counts) > 1 {
			p.line(plain.of("By line: %s", strings.Join(counts, ", ")))
		}
		referenceTable(p, listing.References)
	})
	return cmd
}

// listReferences gives a command its flags and its body. Its argument, if any, is the version whose misses it lists.
func (a *app) listReferences(cmd *cobra.Command, draw func(*page, reference.Listing)) {
	track := trackFlags(cmd, "only this production line")
	save := cmd.Flags().String("save", "", "write the images into this `folder`, by line, truth and class")
	chosen := filterFlags(cmd)
	cmd.RunE = a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
		query := url.Values{"line": {track()}}
		if len(args) > 0 {
			if _, err := plan.ParseVersion(args[0]); err != nil {
				return badInput(err)
			}
			query.Set("missed_by", args[0])
		} else if track() == "" && slices.ContainsFunc(append([]string{"save", "model"}, filterNames...), cmd.Flags().Changed) {
			return badInput(errors.New("to choose or save references, name their line with --line"))
		}
		listing, err := client.listReferences(ctx, query)
		if err != nil {
			return err
		}
		listing.References = slices.DeleteFunc(listing.References, func(r reference.Listed) bool { return !chosen(r) })
		if err := a.show(listing, func(p *page) { draw(p, listing) }); err != nil {
			return err
		}
		if *save != "" {
			if err := saveReferences(ctx, client, *save, listing.References); err != nil {
				return err
			}
			a.notef("Saved the images of %s in %s.\n", prose.Count(len(listing.References), "reference"), *save)
		}
		if listing.Partial {
			return outcomeUnknown(errors.New("there may be more: the site agent that answered does not hear the other"))
		}
		return nil
	})
}

func drawReferences(p *page, listing reference.Listing) {
	rows := [][]span{header("LINE", "DEFECTIVE", "GOOD", "IMPORTED", "COLLECTED", "WORN", "SIZE")}
	for _, s := range listing.Lines {
		rows = append(rows, cells(s.Line, s.Defective, s.Good, s.Imported, s.Collected, s.Worn, humanize.IBytes(uint64(s.Bytes))))
	}
	p.table("", rows)
	for _, note := range listing.Notes() {
		p.line(plain.of("%s", note))
	}
	referenceTable(p, listing.References)
}

func referenceTable(p *page, references []reference.Listed) {
	if len(references) == 0 {
		return
	}
	rows := [][]span{header("LINE", "ID", "TRUTH", "CLASS", "ORIGIN", "CAUGHT BY", "SINCE", "USES", "KEY")}
	for _, r := range references {
		rows = append(rows, cells(r.Line, oneLine(r.ID), r.Truth(), cmp.Or(oneLine(r.Class), "-"), r.Origin, cmp.Or(r.CaughtBy, "-"), localTime(r.Time), r.Uses, r.Key))
	}
	p.gap()
	p.table("", rows)
}

// saveReferences writes each reference's images, named so that 'references add' reads them back. One that is lost fails it
// only once the others are saved.
func saveReferences(ctx context.Context, client *plantClient, dir string, references []reference.Listed) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return badInput(err)
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return badInput(err)
	}
	defer root.Close()
	folderOf := func(r reference.Listed) string {
		return path.Join(reference.SafeName(r.Line), r.Truth(), reference.SafeName(r.Class))
	}
	taken := map[string]bool{}
	for _, r := range references {
		taken[strings.ToLower(folderOf(r))] = true
	}
	var lost []error
	for _, r := range references {
		files, err := fetchInputs(ctx, client, r)
		if err != nil {
			lost = append(lost, err)
			if rpc.StatusOf(err) == http.StatusNotFound {
				continue
			}
			// While an agent answers, the fault is with this image alone, which may be on the other.
			if _, err := client.status(ctx); err != nil {
				break
			}
			continue
		}
		if err := root.MkdirAll(folderOf(r), 0o750); err != nil {
			return err
		}
		stem := freeStem(taken, folderOf(r), r, slices.Collect(maps.Keys(files)))
		for suffix, data := range files {
			if err := root.WriteFile(stem+suffix, data, 0o640); err != nil {
				return err
			}
		}
	}
	return errors.Join(lost...)
}

// freeStem returns how the paths of a reference's files begin, and marks them as taken. A file system may ignore case.
func freeStem(taken map[string]bool, folder string, r reference.Listed, suffixes []string) string {
	const longestStem = 200
	id, tag := reference.SafeName(r.ID), r.NameTag()
	name := reference.SafeName(id[max(0, len(id)+len(tag)-longestStem):]) + tag
	for slices.ContainsFunc(suffixes, func(s string) bool { return taken[strings.ToLower(path.Join(folder, name)+s)] }) {
		name = string(r.Key) + "-" + name
	}
	for _, s := range suffixes {
		taken[strings.ToLower(path.Join(folder, name)+s)] = true
	}
	return path.Join(folder, name)
}

// fetchInputs returns a reference's images, by what follows the id in their files' names.
func fetchInputs(ctx context.Context, client *plantClient, r reference.Listed) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, input := range r.Inputs {
		suffix, data, err := fetchInput(ctx, client, r, input)
		if err != nil {
			return nil, fmt.Errorf("save %q: %w", r.ID, err)
		}
		files[suffix] = data
	}
	return files, nil
}

// fetchInput returns one of a reference's images, and what follows the id in its file's name.
func fetchInput(ctx context.Context, client *plantClient, r reference.Listed, input string) (suffix string, data []byte, _ error) {
	query := url.Values{"line": {r.Line}, "key": {string(r.Key)}, "input": {input}}
	resp, err := client.do(ctx, http.MethodGet, reference.PathFile+"?"+query.Encode(), nil)
	if err != nil {
		return "", nil, err
	}
	defer resp.Body.Close()
	if len(r.Inputs) > 1 {
		suffix = "_" + reference.SafeName(input)
	}
	if r.Live() || len(r.Inputs) > 1 {
		suffix += reference.Ending(resp.Header.Get("Content-Type"))
	}
	data, err = io.ReadAll(io.LimitReader(resp.Body, reference.MaxFrame))
	return suffix, data, outcomeUnknown(err)
}
