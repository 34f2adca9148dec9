package config

import (
	"net"
	"net/url"

	"kestrel/internal/plan"
	"kestrel/internal/platform/yamlfile"
)

// SignOn names the OpenID Connect provider through which people enter HQ.
type SignOn struct {
	Issuer       string `yaml:"issuer"`
	ClientID     string `yaml:"client_id"`
	ClientSecret string `yaml:"client_secret,omitempty"`
	// GroupsClaim is the claim that lists a person's groups, and Groups has those that give each role.
	GroupsClaim string                 `yaml:"groups_claim,omitempty"`
	Groups      map[plan.Role][]string `yaml:"groups"`
}

// Pages is a second port of a replica, for browsers and other clients that trust the company's CA and not the cluster's.
type Pages struct {
	Listen string `yaml:"listen"`
	// Certificate and Key are the paths of PEM files.
	Certificate string `yaml:"certificate"`
	Key         string `yaml:"key"`
}

func readSignOn(v yamlfile.Value) *SignOn {
	if !v.Present() {
		return nil
	}
	f := v.Fields("issuer", "client_id", "client_secret", "groups_claim", "groups")
	s := &SignOn{
		Issuer: f["issuer"].Required().Text(""), ClientID: f["client_id"].Required().Text(""), ClientSecret: f["client_secret"].Text(""),
		GroupsClaim: f["groups_claim"].Text("groups"), Groups: map[plan.Role][]string{},
	}
	if u, err := url.Parse(s.Issuer); err != nil || u.Host == "" || u.Scheme != "https" && (u.Scheme != "http" || !isLoopback(u.Hostname())) {
		f["issuer"].Failf("the issuer is written as https://HOST/PATH, exactly as the provider states it")
	}
	var roles []string
	for _, role := range plan.Ranks {
		roles = append(roles, string(role))
	}
	for role, groups := range f["groups"].Required().Fields(roles...) {
		for _, group := range groups.List() {
			s.Groups[plan.Role(role)] = append(s.Groups[plan.Role(role)], group.Text(""))
		}
	}
	if len(s.Groups) == 0 {
		f["groups"].Failf("name the groups of at least one role, as in operator: [release-engineers]")
	}
	return s
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func readPages(file string, v yamlfile.Value) *Pages {
	if !v.Present() {
		return nil
	}
	f := v.Fields("listen", "certificate", "key")
	return &Pages{Listen: address(f["listen"].Required()), Certificate: beside(file, f["certificate"].Required(), ""), Key: beside(file, f["key"].Required(), "")}
}
