package cli

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/spf13/cobra"

	"kestrel/internal/config"
	"kestrel/internal/hq"
	"kestrel/internal/pki"
	"kestrel/internal/platform/durable"
)

// founded names the files that hq init has written.
type founded struct {
	CA       string   `json:"ca"`
	Operator string   `json:"operator_config,omitempty"`
	Replicas []string `json:"replica_configs"`
}

func (a *app) hqInitCommand() *cobra.Command {
	var replicas []string
	var from string
	cmd := &cobra.Command{
		Use:   "init DIR --replicas HOST:PORT,...",
		Short: "Found a cluster: its CA, its replicas' identities and the first admin token",
		Long: `Writes into DIR an identity folder and a configuration for each replica, the CA's certificate, and operator.yaml with the
first admin token. An identity folder holds the cluster's keys: move each to its own machine, and keep it secret.
With --from it founds nothing, and writes the folders for another number of replicas of an existing cluster: see docs/recover.md.`,
		Example: "  kestrel hq init cluster --replicas hq1.example:7400,hq2.example:7400,hq3.example:7400",
		Args:    arguments(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			files, err := found(args[0], replicas, from)
			if err != nil {
				return err
			}
			first, last := "Founded a cluster.", "Then, with the first admin token:\n  kestrel status --config "+files.Operator
			if from != "" {
				first, last = "Stop all of the old replicas first.", "Then put the new list of replicas in the files of the site agents and operators."
			}
			return a.show(files, func(p *page) {
				p.line(plain.of("%s Copy each replica's file, with the folder of the same name, to its machine, and start it:", first))
				for _, file := range files.Replicas {
					p.line(plain.of("  kestrel hq --config %s", file))
				}
				for line := range strings.SplitSeq(last, "\n") {
					p.line(plain.of("%s", line))
				}
			})
		},
	}
	cmd.Flags().StringSliceVar(&replicas, "replicas", nil, "the `addresses` at which plants and operators reach the 3 or 5 replicas (required)")
	cmd.Flags().StringVar(&from, "from", "", "an identity `folder` of the cluster whose number of replicas is to change")
	cobra.CheckErr(cmd.MarkFlagRequired("replicas"))
	return cmd
}

func found(dir string, replicas []string, from string) (files founded, err error) {
	if files.CA = filepath.Join(dir, pki.CAFile); from != "" {
		err = badInput(hq.Reissue(dir, replicas, from))
	} else {
		files.Operator = filepath.Join(dir, "operator.yaml")
		err = foundNew(dir, replicas, files.Operator)
	}
	if err != nil {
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

func foundNew(dir string, replicas []string, operator string) error {
	if _, err := os.Lstat(operator); err == nil {
		return badInput(fmt.Errorf("%s exists, and a new cluster would overwrite its token", operator))
	}
	token, err := hq.Init(dir, replicas)
	if err != nil {
		return badInput(err)
	}
	return writeYAML(operator, config.Operator{Replicas: replicas, CA: pki.CAFile, Token: token})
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
	return durable.WriteFile(path, text)
}
