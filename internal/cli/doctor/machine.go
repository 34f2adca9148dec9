package doctor

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"kestrel/internal/config"
	"kestrel/internal/hq"
	"kestrel/internal/node/runtime/supervisor"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/platform/durable"
)

// minFree is room for three large models and one on its way.
const minFree = 4 << 30

func (r *Report) machine(ctx context.Context, path string) error {
	cfg, err := config.LoadMachine(path)
	if err != nil {
		return err
	}
	name, _ := pki.ParseName(cfg.Name) // LoadMachine has checked it
	r.ok("configuration", "%s is that of %s", path, name)
	r.folder("identity", cfg.Identity)
	r.folder("data", cfg.Data)
	r.ports(cfg, name.Role)
	if name.Role == pki.Node {
		r.onnx(ctx)
	}

	id, tlsFor := r.identity(cfg, name, path)
	if tlsFor == nil {
		return nil
	}
	if id != nil && cfg.Advertise != "" && durable.Locked(cfg.Data) {
		r.advertised(ctx, group{role: name.Role, tls: tlsFor(name.Role), proxy: cfg.LANProxy()}, cfg.Advertise, name)
	}
	own := func(role pki.Role) int {
		if role == name.Role {
			return name.Number()
		}
		return 0
	}
	var upstream []answer
	if name.Role != pki.HQ {
		upstream = r.reach(ctx, group{role: pki.Site, addrs: cfg.Agents, tls: tlsFor(pki.Site), proxy: cfg.LANProxy(), ordered: true, self: own(pki.Site)})
	}
	if name.Role != pki.Node {
		upstream = r.reach(ctx, group{role: pki.HQ, addrs: cfg.Replicas, tls: tlsFor(pki.HQ), proxy: cfg.HQProxy(), ordered: true, self: own(pki.HQ)})
	}
	if name.Role != pki.HQ && len(upstream) > 0 {
		r.standing(ctx, cfg, id)
	}
	return nil
}

// advertised calls a running machine at the address that it gives to others.
func (r *Report) advertised(ctx context.Context, g group, addr string, name pki.Name) {
	const advice = "its neighbours call it there: correct `advertise`, or leave it out"
	switch a := g.call(ctx, addr); {
	case a.err != nil:
		r.add(Fail, "reach", fmt.Sprintf("%s, which this machine advertises: %v", addr, a.err), advice)
	case a.peer != name:
		r.add(Fail, "reach", fmt.Sprintf("this machine advertises %s, but %s answers there", addr, a.peer), advice)
	default:
		r.ok("reach", "%s answers at %s, which it advertises", name, addr)
	}
}

// identity returns the machine's identity, if it has enrolled, and how it knows others, if it can.
func (r *Report) identity(cfg config.Machine, name pki.Name, path string) (*pki.Identity, func(pki.Role) *tls.Config) {
	id, err := enrol.Load(cfg)
	if err == nil && name.Role == pki.HQ {
		if err := hq.CheckFolder(cfg.Identity, len(cfg.Replicas)); err != nil {
			r.add(Fail, "identity folder", err, "the replica cannot start; a damaged file can be taken from the folder's safe copy")
		}
	}
	switch {
	case err == nil:
		r.certificate(id)
		return id, func(role pki.Role) *tls.Config { return id.AnonymousTLS(role) }
	case errors.Is(err, fs.ErrPermission):
		r.add(Fail, "certificate", err, "run this as the service's user, who must own the folder")
	case name.Role == pki.HQ:
		r.add(Fail, "certificate", err, "copy there the folder that 'kestrel hq init' made for "+name.ID)
	case !errors.Is(err, pki.ErrNotEnrolled):
		r.add(Fail, "certificate", err, "if the folder is damaged, revoke the machine, empty the folder and enrol with a new join token")
	default:
		_, token, err := enrol.Token(cfg)
		if err != nil {
			r.add(Fail, "certificate", err, "")
			break
		}
		r.ok("certificate", "none yet: the machine enrols when it starts")
		r.secrecy(path)
		return nil, func(role pki.Role) *tls.Config { return token.TLS(name, role) }
	}
	return nil, nil
}

func (r *Report) certificate(id *pki.Identity) {
	const renews = "the service renews it by itself as soon as HQ can be reached"
	now, until := time.Now(), id.Expires().Format(time.DateOnly)
	switch {
	case now.Before(id.Certificate().NotBefore):
		r.add(Fail, "certificate", "it is not valid yet by this machine's clock, which says "+now.Format(time.DateOnly), "set the clock")
	case now.After(id.Expires()):
		r.add(Fail, "certificate", "it expired on "+until, "inspection goes on, and "+renews)
	case pki.RenewalDue(id.Expires(), now.Add(-pki.Backdate)):
		r.add(Warn, "certificate", "it ends on "+until+", and its renewal is overdue", renews)
	default:
		r.ok("certificate", "of cluster %s, valid until %s", id.Cluster(), until)
	}
}

// standing asks HQ, as an enrolment or a renewal would, whether it accepts the machine.
func (r *Report) standing(ctx context.Context, cfg config.Machine, id *pki.Identity) {
	switch err := enrol.Trial(ctx, cfg, id); {
	case err == nil:
		r.ok("enrolment", "HQ accepts this machine as %s", cfg.Name)
	case enrol.Refused(err):
		r.add(Fail, "enrolment", err, "")
	default:
		r.add(Fail, "enrolment", fmt.Errorf("no leader of HQ answers: %w", err), "run 'kestrel doctor' on the site agents, and 'kestrel hq replicas'")
	}
}

// folder checks a folder, or the parent in which the service would make it.
func (r *Report) folder(kind, dir string) {
	at := dir
	for _, err := os.Stat(at); errors.Is(err, fs.ErrNotExist); _, err = os.Stat(at) {
		at = filepath.Dir(at)
	}
	var disk syscall.Statfs_t
	err := errors.Join(tryWriting(at), checkContents(dir), syscall.Statfs(at, &disk))
	free := disk.Bavail * uint64(disk.Bsize)
	switch {
	case err != nil:
		r.add(Fail, "disk", fmt.Errorf("the %s folder %s: %w", kind, dir, err), "the service's user must be able to write there, and must be the one who runs this")
	case kind == "data" && free < minFree:
		r.add(Warn, "disk", fmt.Sprintf("only %s free for %s", humanize.Bytes(free), dir), "make room for four times the largest model")
	default:
		r.ok("disk", "the %s folder %s can be written, with %s free", kind, dir, humanize.Bytes(free))
	}
}

// checkContents looks at the folders that a service opens as it starts, as far as they exist.
func checkContents(dir string) error {
	for _, name := range []string{"models", "log", "ledger", "references", "journal", "held"} {
		// The last element makes a plain file in the folder's place an error.
		path := filepath.Join(dir, name)
		if err := unix.Access(path+"/.", unix.R_OK|unix.W_OK); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func tryWriting(dir string) error {
	trial, err := os.MkdirTemp(dir, ".doctor")
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(filepath.Join(trial, "trial"), []byte("trial")), os.RemoveAll(trial))
}

// onnx only warns, since a fleet may use another runtime.
func (r *Report) onnx(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var said []byte
	path, err := supervisor.Find("onnx")
	if err == nil {
		said, err = exec.CommandContext(ctx, path, "--version").CombinedOutput()
	}
	if said = bytes.TrimSpace(said); err != nil {
		r.add(Warn, "runner", fmt.Sprintf("%v %s", err, said), "ONNX models need the package kestrel-onnx")
	} else {
		// The further lines are about GPUs, which most machines lack.
		first, _, _ := bytes.Cut(said, []byte("\n"))
		r.ok("runner", "%s", first)
	}
}

// ports tries the ports, unless the service has them.
func (r *Report) ports(cfg config.Machine, role pki.Role) {
	if durable.Locked(cfg.Data) {
		r.ok("service", "it is running")
		return
	}
	r.add(Warn, "service", "it is not running", "start it: sudo systemctl enable --now kestrel-"+string(role))
	for _, addr := range []string{cfg.Listen, cfg.Camera} {
		if addr == "" {
			continue
		}
		if listener, err := net.Listen("tcp", addr); err != nil {
			r.add(Fail, "port", err, "stop what has the port, or set another under `listen` or `camera`")
		} else {
			defer listener.Close() // only once the other has been tried, which may be the same port
			r.ok("port", "%s is free", addr)
		}
	}
}
