// Package doctor checks a machine's or an operator's set-up, and says what to do about each fault. It changes nothing.
package doctor

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/pki"
)

// Verdict says how a check went.
type Verdict string

// The verdicts. A warning keeps nothing from working yet.
const (
	OK   Verdict = "ok"
	Warn Verdict = "warn"
	Fail Verdict = "fail"
)

// Finding is the outcome of one check.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
	// Advice says what to do, unless Detail does.
	Advice string `json:"advice,omitempty"`
}

// Report lists the findings in the order of the checks.
type Report []Finding

// Failed reports whether any check failed.
func (r Report) Failed() bool {
	return slices.ContainsFunc(r, func(f Finding) bool { return f.Verdict == Fail })
}

func (r *Report) ok(check, format string, args ...any) {
	*r = append(*r, Finding{Check: check, Verdict: OK, Detail: fmt.Sprintf(format, args...)})
}

func (r *Report) add(verdict Verdict, check string, detail any, advice string) {
	*r = append(*r, Finding{check, verdict, fmt.Sprint(detail), advice})
}

// Examine checks the set-up that a configuration file describes, whichever kind it is.
func Examine(ctx context.Context, path string) Report {
	var r Report
	examine := r.machine
	if config.IsOperator(path) {
		examine = r.operator
	}
	if err := examine(ctx, path); err != nil {
		r.add(Fail, "configuration", err, "")
	}
	return r
}

func (r *Report) operator(ctx context.Context, path string) error {
	cfg, err := config.LoadOperator(path)
	if err != nil {
		return err
	}
	r.ok("configuration", "%s is an operator's", path)
	if cfg.Token == "" {
		r.ok("token", "there is none, so commands need 'kestrel login'")
	} else {
		r.secrecy(path)
	}
	for _, g := range []group{{role: pki.HQ, addrs: cfg.Replicas, path: "/v1/replica"}, {role: pki.Site, addrs: cfg.Agents, path: api.PathPlantStatus}} {
		if len(g.addrs) == 0 {
			continue
		}
		if g.tls, err = pki.OperatorTLS(cfg.CA, g.role); err != nil {
			r.add(Fail, "certificate", err, "`ca` must be the path of the ca.pem that 'kestrel hq init' wrote")
			return nil
		}
		g.token, g.proxy = cfg.Token, cfg.ProxyURL()
		if answers := r.reach(ctx, g); cfg.Token != "" {
			r.token(answers)
		}
	}
	return nil
}

// token judges the operator's token by the best answer, since a machine that is behind may not know it yet.
func (r *Report) token(answers []answer) {
	if len(answers) == 0 {
		return
	}
	best := slices.MinFunc(answers, func(a, b answer) int { return a.status - b.status })
	switch best.status {
	case http.StatusOK:
		r.ok("token", "%s accepts it", best.peer)
	case http.StatusUnauthorized:
		r.add(Fail, "token", best.refusal, "ask an admin for a new one: 'kestrel token create'")
	default:
		r.add(Warn, "token", best.refusal, "")
	}
}

func (r *Report) secrecy(path string) {
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o004 != 0 {
		r.add(Warn, "configuration", "it holds a token, and every user may read it", "chmod o-r "+path)
	}
}
