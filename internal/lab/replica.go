package lab

import (
	"cmp"

	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/pki"
)

// Replica returns a client that calls only the named replica, with the token or else an admin's. The caller closes it.
func (l *Lab) Replica(name, token string) (*hqclient.Client, error) {
	operator, err := config.LoadOperator(l.OperatorConfig())
	if err != nil {
		return nil, err
	}
	replica, err := pki.ParseName(name)
	if err != nil || replica.Role != pki.HQ || replica.Number() > len(operator.Replicas) {
		return nil, BadInput("the lab has no replica %.80q", name)
	}
	operator.Replicas, operator.Token = []string{operator.Replicas[replica.Number()-1]}, cmp.Or(token, operator.Token)
	return hqclient.NewClient(operator)
}
