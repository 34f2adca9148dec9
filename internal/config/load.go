package config

import (
	"net"
	"net/url"
	"path/filepath"
	"strconv"

	"kestrel/internal/yamlfile"
)

// LoadMachine reads a machine's file. Relative paths in it are relative to the file.
func LoadMachine(path string) (Machine, error) {
	root, err := open(path)
	if err != nil {
		return Machine{}, err
	}
	f := root.Fields("identity", "data", "listen", "advertise", "camera", "replicas", "agents", "proxy", "plant_proxy")
	m := Machine{
		Identity:   beside(path, f["identity"]),
		Data:       beside(path, f["data"]),
		Listen:     address(f["listen"].Required()),
		Advertise:  address(f["advertise"]),
		Camera:     address(f["camera"]),
		Replicas:   addresses(f["replicas"]),
		Agents:     addresses(f["agents"]),
		Proxy:      proxy(f["proxy"]),
		PlantProxy: proxy(f["plant_proxy"]),
	}
	if m.Advertise == "" {
		m.Advertise = m.Listen
	}
	return m, root.Err()
}

// LoadOperator reads an operator's file. A relative path in it is relative to the file.
func LoadOperator(path string) (Operator, error) {
	root, err := open(path)
	if err != nil {
		return Operator{}, err
	}
	f := root.Fields("replicas", "agents", "ca", "token")
	o := Operator{
		Replicas: addresses(f["replicas"]),
		Agents:   addresses(f["agents"]),
		CA:       beside(path, f["ca"]),
		Token:    f["token"].Required().Text(""),
	}
	if len(o.Replicas)+len(o.Agents) == 0 {
		root.Failf("list HQ's addresses under replicas, or a plant's under agents")
	}
	return o, root.Err()
}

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

func beside(file string, v yamlfile.Value) string {
	path := v.Required().Text("")
	if path == "" {
		v.Failf("this path is empty")
	}
	if filepath.IsAbs(path) {
		return path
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

func addresses(v yamlfile.Value) []string {
	var list []string
	for _, item := range v.List() {
		list = append(list, address(item))
	}
	return list
}

func proxy(v yamlfile.Value) string {
	text := v.Text("")
	if text != "" && proxyURL(text) == nil {
		// The text is left out because it may hold a password.
		v.Failf("a proxy is written as http://HOST:PORT")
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
