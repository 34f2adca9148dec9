package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/plant/labelfile"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// labelImport is one run of the command.
type labelImport struct {
	path        string
	options     labelfile.Options
	saveMapping bool
}

func (a *app) plantLabelsCommand() *cobra.Command {
	var in labelImport
	cmd := &cobra.Command{
		Use:   "labels FILE.csv",
		Short: "Send the results of re-inspections and audits",
		Long: `Reads a CSV file with the columns part, line and result, in any order, and sends it to the
plant's site agents. Include the parts that were found good. Sending a file again is safe,
but its corrections count anew, and so replace any that were made since.
If the file has a column that kestrel does not know, or could mean several things, it sends nothing,
and prints the command for each meaning. With --save-mapping
the plant keeps that answer for every file with the same header.`,
		Example: `  kestrel plant labels audit.csv --config p01.yaml
  kestrel plant labels audit.csv --ignore-column Date --ignore-column Shift --save-mapping
  kestrel plant labels review.csv --result-column Review --defective confirmed --save-mapping`,
		Args: arguments(1, 1),
		RunE: a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
			in.path = args[0]
			return a.importLabels(ctx, client, in)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&in.options.Line, labelfile.FlagLine, "", "the production line of rows that name none")
	flags.StringVar(&in.options.Model, "model", "", "the `name` of the model whose view was inspected, for rows that give none; by default they are about the whole part")
	flags.BoolVar(&in.options.Correction, "correction", false, "every row replaces its part's label")
	flags.BoolVar(&in.options.SecondLook, "second-look", false, "every row is another inspector's second look")
	cmd.MarkFlagsMutuallyExclusive("correction", "second-look")
	flags.BoolVar(&in.saveMapping, "save-mapping", false, "have the plant read every file with this header as the flags say, but for --line and --model")
	mappingFlag := func(name, usage string) {
		flags.Func(name, usage, func(value string) error { return in.options.Set(labelfile.Flag{Name: name, Value: value}) })
	}
	for _, field := range labelfile.Fields {
		mappingFlag(field.Flag(), fmt.Sprintf("the `name` of the column to read as %q", field))
	}
	mappingFlag(labelfile.FlagIgnore, "the `name` of a column to leave out; may be repeated")
	mappingFlag(labelfile.FlagGood, "a `word` for a good part, or '' for an empty cell; may be repeated")
	mappingFlag(labelfile.FlagDefective, "a `word` for a defective part, or '*' for any other; may be repeated")
	mappingFlag(labelfile.FlagIDs, "the `spelling` of the ids: exact, as the station sent them, or traced, as a trace gives them")
	mappingFlag(labelfile.FlagPlant, "this plant's `name` in the file; other plants' rows are left out")
	mappingFlag(labelfile.FlagHeaderLine, "the `number` of the header's line, if the titles above it look like labels")
	mappingFlag(labelfile.FlagResultModel, "the `name` of the model whose view the column of results is about; unlike --model, it is saved with a mapping")
	mappingFlag(labelfile.FlagHashRows, "`what` the rows are that begin with #: labels or comments")
	return cmd
}

func (a *app) importLabels(ctx context.Context, client *plantClient, in labelImport) error {
	source, err := os.Open(in.path)
	if err != nil {
		return badInput(err)
	}
	defer source.Close()
	agent, known, err := client.mappings(ctx)
	if err != nil {
		return err
	}
	in.options.Known = known
	file, err := labelfile.Read(in.path, source, in.options)
	if err != nil {
		return badInput(fmt.Errorf("%w%s", err, a.commandsFor(err, in)))
	}
	var changed labelfile.Changed
	if change, needed := file.Change(); in.saveMapping && needed {
		if changed, err = agent.changeMapping(ctx, change); err != nil {
			return fmt.Errorf("sent no label, since the mapping could not be saved: %w", err)
		}
		if len(changed.Ignored) < len(change.Mapping.Ignored) {
			a.notef("The site agent is of release 5, and cannot keep --%s. Save the mapping again once it is upgraded.\n", labelfile.FlagIgnore)
		} else {
			a.notef("Saved the mapping for files with this header: %s\n", change.Mapping)
		}
	} else if in.saveMapping {
		a.notef("The file needs no mapping, so none was saved.\n")
	}
	sent, err := file.Send(in.path, func(batch part.Batch) (saved part.Saved, err error) {
		err = agent.call(ctx, http.MethodPost, part.PathLabels, batch, &saved)
		return saved, err
	})
	if err == nil {
		err = a.print(sent, func(w io.Writer) { writeSent(w, sent) })
	}
	if err != nil {
		return err
	}
	if len(sent.Refused) == 0 {
		return outcomeUnknown(changed.Err())
	}
	for _, row := range sent.Refused {
		a.notef("%s:%d: %s\n", in.path, row.Row, row.Why)
	}
	return badInput(fmt.Errorf("refused %s, and saved all others: correct the file and send it again", prose.Count(len(sent.Refused), "label")))
}

// commandsFor returns the lines that follow a file's refusal: for each thing that it could mean, the command that imports it.
func (a *app) commandsFor(err error, in labelImport) string {
	question, ok := errors.AsType[*labelfile.Question](err)
	if !ok || len(question.Answers) == 0 {
		return ""
	}
	given := labelfile.Args(in.options.Flags())
	if in.options.Line != "" {
		given = append(given, "--"+labelfile.FlagLine, in.options.Line)
	}
	if in.options.Model != "" {
		given = append(given, "--model", in.options.Model)
	}
	for _, flag := range []struct {
		name string
		set  bool
	}{{"--correction", in.options.Correction}, {"--second-look", in.options.SecondLook}, {"--save-mapping", in.saveMapping}} {
		if flag.set {
			given = append(given, flag.name)
		}
	}
	var text strings.Builder
	text.WriteString("\nNothing was saved.")
	for _, answer := range question.Answers {
		fmt.Fprintf(&text, "\nIf %s:\n  %s", answer.If, a.commandLine("plant labels", in.path, slices.Concat(given, labelfile.Args(answer.Flags))))
	}
	if slices.ContainsFunc(question.Answers[0].Flags, func(f labelfile.Flag) bool { return strings.HasSuffix(f.Name, "-column") }) {
		text.WriteString("\nIf none of these fits, name the columns yourself, with --result-column, --part-column, --plant-column or the like.")
	}
	if !in.saveMapping && slices.ContainsFunc(question.Answers[0].Flags, func(f labelfile.Flag) bool { return f.Name != labelfile.FlagLine }) {
		text.WriteString("\nAdd --save-mapping, and the plant reads every file with this header in the same way.")
	}
	return text.String()
}

// commandLine returns a command on a file, with this run's configuration, as a person can paste it into a shell.
func (a *app) commandLine(command, path string, flags []string) string {
	if strings.HasPrefix(path, "-") {
		path = "./" + path
	}
	if a.configPath != "" {
		flags = append(slices.Clip(flags), "--config", a.configPath)
	}
	return "kestrel " + command + " " + prose.ShellLine(append([]string{path}, flags...)...)
}

// soundAgent calls the agent that knows most, since one that has just been cut off does not know that yet. It calls whichever
// answers once that one has failed, or if the token may not read the status.
type soundAgent struct {
	client *plantClient
	chosen bool
}

func (c *plantClient) soundAgent(ctx context.Context) (*soundAgent, error) {
	_, err := c.status(ctx)
	if err != nil && !rpc.IsRefusal(err) || isRevoked(err) {
		return nil, err
	}
	return &soundAgent{c, err == nil && len(c.agents) > 1}, nil
}

func (s *soundAgent) call(ctx context.Context, method, path string, in, out any) error {
	if s.chosen {
		if err := s.client.only(s.client.agents[0]).call(ctx, method, path, in, out); err == nil || rpc.IsRefusal(err) {
			return err
		}
		s.chosen = false
	}
	return s.client.call(ctx, method, path, in, out)
}

func writeSent(w io.Writer, sent labelfile.Sent) {
	fmt.Fprintln(w, strings.Join(sent.Summary(), "\n"))
	if sent.Disputed > 0 {
		fmt.Fprintf(w, "Disputed: %d whose parts have opposite labels already. A second look or a correction decides.\n", sent.Disputed)
	}
	if sent.Contradicted > 0 {
		fmt.Fprintf(w, "Ignored: %d that contradict the label that stands. To replace it, send just those rows with --correction.\n", sent.Contradicted)
	}
	for _, row := range sent.ContradictedRows {
		fmt.Fprintf(w, "  %s\n", row)
	}
}
