package cli

import (
	"fmt"
	"net"
	"os"
	"path/filepath"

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
	cobra.CheckErr(cmd.MarkFlagRequired("replicas"))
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
	return durable.WriteFile(path, text)
}
