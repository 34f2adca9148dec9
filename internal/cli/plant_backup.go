package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
	"kestrel/internal/site"
	"kestrel/internal/site/backup"
	"kestrel/internal/ui/words"
)

func (a *app) plantBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the plant's records, labels, references and mappings to a file",
		Long: `Saves them from a running site agent as a tar file, which appears only once it is whole and checked. It needs a
plant-operator token. The file has part ids and images, so keep it in the plant.`,
		Example: "  kestrel plant backup p01-monday.tar",
		Args:    arguments(1, 1),
		RunE: a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
			var partial bool
			size, err := saveNewFile(args[0], func(file *os.File) (err error) {
				partial, err = client.backup(ctx, file)
				return err
			})
			if err == nil {
				err = a.show(map[string]any{"file": args[0], "size": size, "partial": partial}, func(p *page) {
					p.line(plain.of("saved a backup of %s to %s", words.Size(size), args[0]))
				})
			}
			if err == nil && partial {
				return outcomeUnknown(errors.New("its site agent has not copied all that the other may have, is repairing damage, or has lost an imported reference's image, so keep the earlier backup too"))
			}
			return err
		}),
	}
}

// backup takes one from an agent that may lack some of the other's only if no other gives one. An agent that meets
// damage breaks its backup off.
func (c *plantClient) backup(ctx context.Context, to *os.File) (partial bool, _ error) {
	if err := c.checkToken(ctx); err != nil {
		return false, err
	}
	var failures []error
	for _, partial := range []bool{false, true} {
		failures = nil
		for _, agent := range c.agents {
			body, err := c.open(ctx, agent, http.MethodGet, fmt.Sprint(backup.Path, "?partial=", partial), nil)
			if rpc.IsRefusal(err) {
				return false, err
			} else if err != nil {
				failures = append(failures, err)
				continue
			}
			broken, err := copyBackup(to, body)
			if err = errors.Join(err, body.Close()); err != nil || broken == nil {
				return partial, err
			}
			failures = append(failures, broken)
		}
	}
	return false, errors.Join(failures...)
}

// copyBackup fills the file from its start. It returns what is wrong with the backup, and with the file.
func copyBackup(to *os.File, from io.Reader) (broken, unwritten error) {
	_, err := to.Seek(0, io.SeekStart)
	if err := errors.Join(err, to.Truncate(0)); err != nil {
		return nil, err
	}
	file := bufio.NewWriterSize(to, 1<<20)
	r, err := backup.NewReader(io.TeeReader(from, file))
	if err == nil {
		err = r.Each(func(string, io.Reader) error { return nil })
	}
	if err == nil {
		_, err = io.Copy(file, struct{ io.Reader }{from}) // the tar's end
	}
	if err != nil {
		err = outcomeUnknown(fmt.Errorf("nothing was saved, and the site agent's log may say why: %w", err))
	}
	return err, file.Flush()
}

func (a *app) plantRestoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "restore FILE --config AGENT.yaml",
		Short: "Add a backup to a stopped site agent's data",
		Long: `Run it on a site agent's machine, with the agent stopped, as the agent's user and with its configuration. It checks the
whole backup first, and keeps all that the agent has. If it is interrupted, run it again. The other agent copies from this one.`,
		Example: "  sudo -u kestrel kestrel plant restore p01-monday.tar --config /etc/kestrel/site.yaml",
		Args:    arguments(1, 1),
		RunE:    func(cmd *cobra.Command, args []string) error { return a.restorePlant(cmd.Context(), args[0]) },
	}
}

// localAgent returns the name and the configuration of the site agent whose file was given.
func (a *app) localAgent() (name pki.Name, machine config.Machine, _ error) {
	path, err := a.configFile()
	if err != nil {
		return name, machine, err
	}
	machine, err = config.LoadMachine(path)
	name, _ = pki.ParseName(machine.Name)
	if err != nil || name.Role != pki.Site {
		return name, machine, badInput(errors.Join(errors.New("--config must name a site agent's own configuration"), err))
	}
	return name, machine, nil
}

func (a *app) restorePlant(ctx context.Context, path string) error {
	name, machine, err := a.localAgent()
	if err != nil {
		return err
	}
	file, err := a.openBackup(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	from, err := backup.NewReader(bufio.NewReaderSize(file, 1<<20))
	if err != nil {
		return badInput(fmt.Errorf("%s: %w", path, err))
	} else if from.Plant != name.Plant() {
		return badInput(fmt.Errorf("%s is a backup of plant %.40q, and this agent is %s", path, from.Plant, name))
	}
	if err := site.Restore(machine, from); errors.Is(err, site.ErrOtherCluster) {
		return badInput(err)
	} else if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return a.show(from.Header, func(p *page) {
		p.line(plain.of("restored the backup of %s to %s: start the agent", localTime(from.Time), name))
	})
}
