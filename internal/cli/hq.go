package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/goccy/go-yaml"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/hq"
	"kestrel/internal/pki"
	"kestrel/internal/prose"
)

// founded names the files that hq init has written.
type founded struct {
	CA       string   `json:"ca"`
	Operator string   `json:"operator_config"`
	Replicas []string `json:"replica_configs"`
}

func (a *app) hqInitCommand() *cobra.Command {
	var replicas []string
	cmd := &cobra.Command{
		Use:   "init DIR --replicas HOST:PORT,...",
		Short: "Found a cluster: its CA, its replicas' identities and the first admin token",
		Long: `Writes into DIR an identity folder and a configuration for each replica, the CA's certificate, and operator.yaml with the
first admin token. An identity folder holds the cluster's keys: move each to its own machine, and keep it secret.`,
		Example: "  kestrel hq init cluster --replicas hq1.example:7400,hq2.example:7400,hq3.example:7400",
		Args:    arguments(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			files, err := found(args[0], replicas)
			if err != nil {
				return err
			}
			return a.show(files, func(p *page) {
				p.line(plain.of("Founded a cluster. Copy each replica's file, with the folder of the same name, to its machine, and start it:"))
				for _, file := range files.Replicas {
					p.line(plain.of("  kestrel hq --config %s", file))
				}
				p.line(plain.of("Then, with the first admin token:"))
				p.line(plain.of("  kestrel status --config %s", files.Operator))
			})
		},
	}
	cmd.Flags().StringSliceVar(&replicas, "replicas", nil, "the `addresses` at which plants and operators reach the 3 or 5 replicas (required)")
	_ = cmd.MarkFlagRequired("replicas") // the flag exists
	return cmd
}

func found(dir string, replicas []string) (founded, error) {
	files := founded{CA: filepath.Join(dir, pki.CAFile), Operator: filepath.Join(dir, "operator.yaml")}
	if _, err := os.Lstat(files.Operator); err == nil {
		return files, badInput(fmt.Errorf("%s exists, and a new cluster would overwrite its token", files.Operator))
	}
	token, err := hq.Init(dir, replicas)
	if err != nil {
		return files, badInput(err)
	}
	if err := writeYAML(files.Operator, config.Operator{Replicas: replicas, CA: pki.CAFile, Token: token}); err != nil {
		return files, err
	}
	for i, addr := range replicas {
		name := fmt.Sprintf("hq%d", i+1)
		path := filepath.Join(dir, name+".yaml")
		if err := writeYAML(path, config.Machine{Name: pki.ReplicaName(i + 1).ID, Identity: name, Data: name + "-data", Listen: listenAddress(addr), Replicas: replicas}); err != nil {
			return files, err
		}
		files.Replicas = append(files.Replicas, path)
	}
	return files, nil
}

// listenAddress keeps an IP address. A host name becomes every interface, because a machine often resolves its own
// name to loopback.
func listenAddress(addr string) string {
	host, port, _ := net.SplitHostPort(addr) // hq.Init has checked it
	if net.ParseIP(host) != nil || host == "localhost" {
		return addr
	}
	return ":" + port
}

func writeYAML(path string, v any) error {
	text, err := yaml.Marshal(v)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

func (a *app) hqReplicasCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "replicas",
		Short: "Ask each replica how it stands",
		Args:  cobra.NoArgs,
		RunE: a.atHQ(func(ctx context.Context, client *api.Client, _ []string) error {
			replicas := client.Replicas(ctx)
			return a.show(replicas, func(p *page) {
				rows := [][]span{header("REPLICA", "STATE", "EPOCH", "")}
				for _, r := range replicas {
					note := r.Trouble
					if note == "" && len(r.Lacks) > 0 {
						note = "has yet to copy " + prose.List(r.Lacks, shownBlockers)
					}
					epoch := plain.of("%d", r.Epoch)
					if r.Epoch == 0 && r.Trouble != "" {
						epoch = faint.of("-")
					}
					rows = append(rows, []span{plain.of("hq/%d", r.Number), replicaState(r), epoch, plain.of("%s", note)})
				}
				p.table("", rows)
			})
		}),
	}
}

func replicaState(r api.Replica) span {
	switch {
	case r.Booting:
		return wary.of("booting")
	case r.Leader == r.Number:
		return well.of("leader")
	case r.Leader != 0:
		return well.of("follower")
	}
	return alarm.of("unavailable")
}
