package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/reference"
	"kestrel/internal/plant/reference/folder"
	"kestrel/internal/platform/prose"
)

const (
	// importBatch is the most bytes in one request of an import, unless one part has more.
	importBatch = 32 << 20
	// importTimeout lets a batch reach both agents at 10 Mbps.
	importTimeout = 3 * time.Minute
)

func (a *app) plantReferencesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "references",
		Short: "Manage the images on which new versions are scored",
		Long: `A line's references are images whose truth is known. Its nodes score every new version on them, before it gives a
verdict. They fill up by themselves as labels come, and you can add master images. They never leave the plant.`,
	}
	cmd.AddCommand(a.referencesAddCommand(), a.referencesListCommand(), a.referencesRemoveCommand(), a.referencesMissedCommand())
	return cmd
}

// trackFlags adds --line and --model, and returns what gives the two as the agents name a track, or "" for no line.
func trackFlags(cmd *cobra.Command, lineUsage string) func() string {
	line := cmd.Flags().String("line", "", lineUsage)
	model := cmd.Flags().String("model", "", "the model's `name`, on a line that has several")
	return func() string {
		if *line == "" {
			return ""
		}
		return reference.TrackName(*line, fleet.ModelName(*model))
	}
}

// truthFlags adds --defective and --good.
func truthFlags(cmd *cobra.Command, defectiveUsage, goodUsage string) (defective, good *bool) {
	defective, good = cmd.Flags().Bool("defective", false, defectiveUsage), cmd.Flags().Bool("good", false, goodUsage)
	cmd.MarkFlagsMutuallyExclusive("defective", "good")
	return defective, good
}

func (a *app) referencesAddCommand() *cobra.Command {
	var options folder.Options
	var truth folder.Truth
	var datatype, shape string
	cmd := &cobra.Command{
		Use:   "add DIR --line LINE --defective|--good",
		Short: "Import a folder of master images",
		Long: `Adds every image in the folder, with its name as its id. Give the very bytes that a station would send:
a PNG, JPEG, BMP or TIFF as it is, or a raw frame with --datatype and --shape. Adding a folder again is safe.
Each subfolder must be one of the plant's classes of defect, which its images then get, or be named with --subfolder.
For a model with several inputs, name them with --inputs, and call the files A-1041_top.png or top/A-1041.png.`,
		Example: "  kestrel plant references add masters/cracks --line l01 --defective --class crack",
		Args:    arguments(1, 1),
	}
	defective, good := truthFlags(cmd, "the images show defective parts", "the images show good parts")
	track := trackFlags(cmd, "the production line (required)")
	cmd.Flags().StringVar(&truth.Class, "class", "", "the class of defect, by its `name` in the fleet file")
	cmd.Flags().StringArrayVar(&truth.Subfolders, "subfolder", nil, "the `name` of a subfolder of which the same is true, or '*' for all; may be repeated")
	cmd.Flags().StringSliceVar(&options.Inputs, "inputs", nil, "the `names` of a part's images, if it has several")
	cmd.Flags().StringVar(&datatype, "datatype", "UINT8", "the `type` of a raw frame's elements")
	cmd.Flags().StringVar(&shape, "shape", "", "the shape of a raw frame, such as `1080x1920x3`")
	cmd.RunE = a.inPlant(func(ctx context.Context, client *plantClient, args []string) (err error) {
		line := track()
		if line == "" || *defective == *good {
			return badInput(fmt.Errorf("say which line the images are for, and what they show: %s", cmd.UseLine()))
		}
		options.Defective, truth.Defective = *defective, *defective
		if shape != "" || cmd.Flag("datatype").Changed {
			if options.Raw, err = reference.ParseRaw(datatype, shape); err != nil {
				return badInput(err)
			}
		}
		found, err := folder.Read(args[0], options)
		if err != nil {
			return badInput(err)
		}
		if found.HasSubfolders() {
			listing, err := client.listReferences(ctx, nil)
			if err != nil {
				return err
			}
			truth.Classes = listing.Classes
		}
		byClass, err := found.ByClass(truth)
		if err != nil {
			return badInput(fmt.Errorf("%w%s", err, a.commandForSubfolders(err, cmd, args[0])))
		}
		result := importResult{Skipped: found.Skipped, Notes: found.Notes()}
		result.Refused = found.Refused
		for _, class := range slices.Sorted(maps.Keys(byClass)) {
			query := url.Values{"line": {line}, "defective": {strconv.FormatBool(*defective)}, "class": {class}}
			if err := result.send(ctx, client, query, byClass[class]); err != nil {
				if saved := result.Added.Added; saved > 0 {
					a.notef("Added %s before this:\n", prose.Count(saved, "reference"))
				}
				return err
			}
		}
		return a.reportImport(result)
	})
	return cmd
}

// commandForSubfolders returns the lines that follow the refusal of a folder, with the command that would import it.
func (a *app) commandForSubfolders(err error, cmd *cobra.Command, dir string) string {
	unknown, ok := errors.AsType[*folder.UnknownSubfolders](err)
	if !ok {
		return ""
	}
	var args []string
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		switch list, isList := f.Value.(pflag.SliceValue); {
		case !f.Changed:
		case isList:
			for _, value := range list.GetSlice() {
				args = append(args, "--"+f.Name, value)
			}
		case f.Value.Type() != "bool":
			args = append(args, "--"+f.Name, f.Value.String())
		case f.Value.String() == "true":
			args = append(args, "--"+f.Name)
		}
	})
	const named = 8
	names, truth := unknown.Names, reference.Reference{Defective: slices.Contains(args, "--defective")}.Truth()
	if len(names) > named || slices.ContainsFunc(names, func(name string) bool { return name != oneLine(name) }) {
		names = []string{folder.AnySubfolder}
	}
	for _, name := range names {
		args = append(args, "--subfolder", name)
	}
	return fmt.Sprintf("\nNothing was added. Add each subfolder by itself, with its own --good, or --defective and --class.\nOr, if every image in them shows a %s part:\n  %s",
		truth, a.commandLine("plant references add", dir, args))
}

type importResult struct {
	reference.Added
	Skipped []string `json:"skipped,omitempty"`
	Notes   []string `json:"notes,omitempty"`
}

func (r *importResult) send(ctx context.Context, client *plantClient, query url.Values, parts []folder.Part) error {
	// One agent gets all batches. Hedging, as other commands do, would send each to both.
	if _, err := client.status(ctx); err != nil {
		return err
	}
	for len(parts) > 0 {
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		for len(parts) > 0 && (body.Len() == 0 || int64(body.Len())+parts[0].Size() <= importBatch) {
			if err := parts[0].Write(form); err != nil {
				return badInput(err)
			}
			parts = parts[1:]
		}
		var added reference.Added
		err := errors.Join(form.Close(), client.postInTurn(ctx, importTimeout, reference.PathReferences+"?"+query.Encode(), form.FormDataContentType(), body.Bytes(), &added))
		if err != nil {
			return err
		}
		r.Add(added)
	}
	return nil
}

func (a *app) reportImport(r importResult) error {
	err := a.print(r, func(w io.Writer) {
		fmt.Fprintln(w, r.String())
		for _, note := range r.Notes {
			fmt.Fprintln(w, note)
		}
	})
	if err != nil {
		return err
	}
	for _, refusal := range r.Refused {
		a.notef("%q: %s\n", refusal.ID, refusal.Why)
	}
	if len(r.Refused) > 0 {
		return badInput(errors.Join(fmt.Errorf("refused %s, and saved all others", prose.Count(len(r.Refused), "image")), r.Err()))
	}
	return outcomeUnknown(r.Err())
}

// listReferences returns the listing of an agent that has them all, or failing that of one that may not. It puts that agent
// first in the client's list.
func (c *plantClient) listReferences(ctx context.Context, query url.Values) (listing reference.Listing, err error) {
	if err := c.checkToken(ctx); err != nil {
		return listing, err
	}
	path := reference.PathReferences + "?" + query.Encode()
	resp, err := c.do(ctx, http.MethodGet, path, nil)
	if err != nil {
		return listing, err
	}
	defer resp.Body.Close()
	c.putFirst(resp.Request.URL.Host)
	if err := json.NewDecoder(resp.Body).Decode(&listing); err != nil || !listing.Partial {
		return listing, outcomeUnknown(err)
	}
	for _, other := range c.agents[1:] {
		var whole reference.Listing
		if c.only(other).call(ctx, http.MethodGet, path, nil, &whole) == nil && !whole.Partial {
			c.putFirst(other)
			return whole, nil
		}
	}
	return listing, nil
}

func (a *app) referencesRemoveCommand() *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use:   "remove ID... --line LINE",
		Short: "Remove references for good",
		Long: `Removes the line's references that have one of the ids, or the keys that 'list' shows. With --all it removes every one
that the other flags leave. No label brings a removed reference back, but you can add it again.`,
		Example: "  kestrel plant references remove crack-017.png --line l01\n  kestrel plant references remove --all --collected --line l01",
	}
	track := trackFlags(cmd, "the production line (required)")
	cmd.Flags().BoolVar(&all, "all", false, "every reference, in place of ids")
	chosen := filterFlags(cmd)
	cmd.RunE = a.inPlant(func(ctx context.Context, client *plantClient, names []string) error {
		line := track()
		if line == "" || all == (len(names) > 0) {
			return badInput(fmt.Errorf("name the line, and either references or --all: %s", cmd.UseLine()))
		}
		for _, name := range append([]string{"model"}, filterNames...) {
			// As from a script's empty variable. It would narrow nothing, and so remove more than was meant.
			if f := cmd.Flag(name); f.Changed && f.Value.String() == f.DefValue {
				return badInput(fmt.Errorf("--%s=%s chooses no references: name those that are to go; nothing was removed", name, f.Value))
			}
		}
		listing, err := client.listReferences(ctx, url.Values{"line": {line}})
		if err != nil {
			return err
		}
		keys, err := keysNamed(slices.DeleteFunc(listing.References, func(r reference.Listed) bool { return !chosen(r) }), names)
		if err != nil {
			return badInput(fmt.Errorf("line %s %w; nothing was removed", line, err))
		}
		body, _ := json.Marshal(reference.Removal{Line: line, Keys: keys}) // strings always encode
		var removed reference.Removed
		if err := client.postInTurn(ctx, importTimeout, reference.PathRemove, "application/json", body, &removed); err != nil {
			return err
		}
		err = a.print(removed, func(w io.Writer) { fmt.Fprintf(w, "Removed %s.\n", prose.Count(removed.Removed, "reference")) })
		return errors.Join(err, outcomeUnknown(removed.Err()))
	})
	return cmd
}

// keysNamed returns the keys of the references that have one of the names as their id or key, or of all if there are no names.
func keysNamed(references []reference.Listed, names []string) (keys []reference.Key, _ error) {
	named := map[string][]reference.Key{}
	for _, r := range references {
		named[r.ID] = append(named[r.ID], r.Key)
		named[string(r.Key)] = append(named[string(r.Key)], r.Key)
		if len(names) == 0 {
			keys = append(keys, r.Key)
		}
	}
	for _, name := range names {
		if len(named[name]) == 0 {
			return nil, fmt.Errorf("has no reference %q", name)
		}
		keys = append(keys, named[name]...)
	}
	return keys, nil
}
