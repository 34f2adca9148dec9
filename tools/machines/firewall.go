package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// firewallLead leaves nft time to run on every host before the command connects.
const firewallLead = 100 * time.Millisecond

// removeFirewall works whether or not the table exists.
const removeFirewall = `table inet kestrel_machines {}
delete table inet kestrel_machines
`

// firewallRules take a mark and some ports. They mark each connection that begins from now on, and drop what arrives on
// those ports without that mark.
const firewallRules = removeFirewall + `table inet kestrel_machines {
	chain leaving {
		type filter hook output priority 0
		tcp flags & (syn | ack) == syn ct mark set %[1]d
	}
	chain arriving {
		type filter hook input priority 0
		tcp flags & (syn | ack) == syn ct mark set %[1]d
		ct mark %[1]d accept
		tcp dport { %[2]s } drop
		tcp sport { %[2]s } drop
	}
}
`

// playFirewall forgets every open connection to a replica or an agent before each round of that case.
func (h *host) playFirewall(ctx context.Context) (err error) {
	rounds := slices.DeleteFunc(slices.Clone(h.rounds), func(r round) bool { return r.kind != firewall })
	if len(rounds) == 0 {
		return nil
	}
	defer func() { err = errors.Join(err, nft(removeFirewall)) }()
	var ports []string
	for _, addr := range slices.Concat(h.replicas, h.plants[0].agents()) {
		_, port, _ := net.SplitHostPort(addr)
		ports = append(ports, port)
	}
	for _, r := range rounds {
		if !h.clock.sleepUntil(ctx, r.rollback-firewallLead) {
			return nil
		}
		if err := nft(fmt.Sprintf(firewallRules, r.number, strings.Join(ports, ", "))); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

func nft(rules string) error {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(rules)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, out)
	}
	return nil
}
