package config

import (
	"cmp"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"kestrel/internal/pki"
	"kestrel/internal/platform/yamlfile"
)

// The defaults of a machine's file. A replica or agent listens on the port of its own place in the list.
const (
	stateDir   = "/var/lib/kestrel"
	nodeListen = ":7402"
	nodeCamera = ":8000"
)

// LoadMachine reads a machine's file. Relative paths in it are relative to the file.
func LoadMachine(path string) (Machine, error) {
	root, err := open(path)
	if err != nil {
		return Machine{}, err
	}
	f := root.Fields("name", "join", "identity", "data", "listen", "advertise", "camera", "replicas", "agents", "proxy", "plant_proxy", "sign_on", "pages", "mqtt")
	text, err := outside(path, f["name"].Required())
	f["name"].Check(err)
	name, err := pki.ParseName(text)
	f["name"].Check(err)
	m := Machine{
		Name:       name.ID,
		Identity:   beside(path, f["identity"], filepath.Join(stateDir, string(name.Role), "identity")),
		Data:       beside(path, f["data"], filepath.Join(stateDir, string(name.Role), "data")),
		Listen:     address(f["listen"]),
		Advertise:  remoteAddress(f["advertise"]),
		Camera:     address(f["camera"]),
		Replicas:   addresses(f["replicas"]),
		Agents:     addresses(f["agents"]),
		Proxy:      proxy(f["proxy"]),
		SignOn:     readSignOn(f["sign_on"]),
		Pages:      readPages(path, f["pages"]),
		MQTT:       readMQTT(path, f["mqtt"]),
		PlantProxy: proxy(f["plant_proxy"]),
	}
	if m.Join, err = outside(path, f["join"]); err != nil {
		m.JoinMissing = err.Error()
	}
	if rel, err := filepath.Rel(m.Data, m.Identity); err == nil && filepath.IsLocal(rel) {
		f["identity"].Failf("the identity folder must lie outside the data folder, which may be wiped")
	}
	m.fitRole(name, f)
	return m, root.Err()
}

// fitRole checks for what the machine's role needs, and fills in its ports.
func (m *Machine) fitRole(name pki.Name, f map[string]yamlfile.Value) {
	if name.Role != pki.Node && len(m.Replicas) == 0 {
		f["replicas"].Failf("list the address of each of HQ's replicas under replicas")
	}
	if name.Role != pki.HQ && (len(m.Agents) == 0 || len(m.Agents) > pki.MaxAgents) {
		f["agents"].Failf("list the addresses of the plant's one or two site agents under agents")
	}
	for _, key := range []string{"sign_on", "pages"} {
		if name.Role != pki.HQ && f[key].Present() {
			f[key].Failf("%s is only for a replica of HQ", key)
		}
	}
	if name.Role != pki.Site && f["mqtt"].Present() {
		f["mqtt"].Failf("mqtt is only for a site agent")
	}
	key, own := "agents", m.Agents
	switch name.Role {
	case pki.HQ:
		key, own = "replicas", m.Replicas
	case pki.Site:
	default:
		m.Listen, m.Camera = cmp.Or(m.Listen, nodeListen), cmp.Or(m.Camera, nodeCamera)
		return
	}
	if name.Number() > len(own) {
		f[key].Failf("this is %s, so its own address must be number %d under %s", name, name.Number(), key)
		return
	}
	_, port, _ := net.SplitHostPort(own[name.Number()-1])
	m.Listen = cmp.Or(m.Listen, ":"+port)
}

// IsOperator reports whether a file is meant to be an operator's rather than a machine's.
func IsOperator(path string) bool {
	root, err := open(path)
	return err == nil && slices.ContainsFunc(root.Entries(), func(e yamlfile.Entry) bool { return e.Key == "ca" || e.Key == "token" })
}

// LoadOperator reads an operator's file. A relative path in it is relative to the file.
func LoadOperator(path string) (Operator, error) {
	root, err := open(path)
	if err != nil {
		return Operator{}, err
	}
	f := root.Fields("replicas", "agents", "ca", "token", "proxy")
	o := Operator{
		Replicas: addresses(f["replicas"]),
		Agents:   addresses(f["agents"]),
		CA:       beside(path, f["ca"].Required(), ""),
		Token:    f["token"].Text(""),
		Proxy:    proxy(f["proxy"]),
	}
	if len(o.Replicas) == 0 {
		f["token"].Required()
	}
	if len(o.Replicas)+len(o.Agents) == 0 {
		root.Failf("list HQ's addresses under replicas, or a plant's under agents")
	}
	return o, root.Err()
}

// ProxyURL returns the operator's proxy, or nil.
func (o Operator) ProxyURL() *url.URL { return proxyURL(o.Proxy) }

// HQProxy returns the proxy for connections to HQ's replicas, or nil.
func (m Machine) HQProxy() *url.URL { return proxyURL(m.Proxy) }

// LANProxy returns the proxy for connections within the plant, or nil.
func (m Machine) LANProxy() *url.URL { return proxyURL(m.PlantProxy) }

func open(path string) (yamlfile.Value, error) {
	text, err := yamlfile.Read(path)
	if err != nil {
		return yamlfile.Value{}, err
	}
	return yamlfile.Parse(path, text)
}

func beside(file string, v yamlfile.Value, absent string) string {
	path := v.Text(absent)
	if path == "" {
		v.Failf("this path is empty")
	}
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	path, err := filepath.Abs(filepath.Join(filepath.Dir(file), path))
	v.Check(err)
	return path
}

func address(v yamlfile.Value) string {
	text := v.Text("")
	_, port, _ := net.SplitHostPort(text)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil && v.Present() {
		v.Failf("%.80q is not an address: write HOST:PORT", text)
	}
	return text
}

// remoteAddress reads an address that other machines will dial.
func remoteAddress(v yamlfile.Value) string {
	text := address(v)
	if host, _, err := net.SplitHostPort(text); err == nil && (host == "" || net.ParseIP(host).IsUnspecified() || strings.ContainsAny(host, " ,;/@")) {
		v.Failf("%.80q names no machine: write HOST:PORT", text)
	}
	return text
}

func addresses(v yamlfile.Value) []string {
	var list []string
	for _, item := range v.List() {
		addr := remoteAddress(item)
		if slices.Contains(list, addr) {
			item.Failf("%.80s is listed twice", addr)
		}
		list = append(list, addr)
	}
	return list
}

func proxy(v yamlfile.Value) string {
	text := v.Text("")
	if text != "" && proxyURL(text) == nil {
		// The text is left out because it may hold a password.
		v.Failf("a proxy is written as http://HOST:PORT or https://HOST:PORT")
	}
	return text
}

func proxyURL(text string) *url.URL {
	u, err := url.Parse(text)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil
	}
	return u
}
