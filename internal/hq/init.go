package hq

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
)

const (
	// firstTokenFile, in a replica's identity folder, holds the hash of the token that Init returned.
	firstTokenFile   = "first-token.json"
	firstTokenFormat = 1
	// sizeFile has the number of replicas. A log has it too, but an empty disk has no log.
	sizeFile   = "replicas.json"
	sizeFormat = 1
)

// Init founds a cluster whose replicas have the given addresses. It writes their identity folders dir/hq1, dir/hq2, ...
// and dir/ca.pem, and returns the first admin token, of which it keeps only the hash.
func Init(dir string, replicas []string) (adminToken string, err error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return "", err
	}
	adminToken = pki.NewToken()
	return adminToken, issue(dir, replicas, authority, pki.HashToken(adminToken), &ended{}, generation{})
}

// Reissue is Init for other replicas of the cluster that has the identity folder. They know what that one knows to be ended.
func Reissue(dir string, replicas []string, identity string) error {
	authority, err := pki.LoadAuthority(identity)
	if err != nil {
		return fmt.Errorf("%s is not a replica's identity folder: %w", identity, err)
	}
	var firstToken plan.Digest
	if err := durable.Load(filepath.Join(identity, firstTokenFile), firstTokenFormat, &firstToken); err != nil {
		return err
	}
	endings, err := loadEndings(filepath.Join(identity, endedFile))
	if err != nil {
		return err
	}
	set, err := loadGeneration(identity)
	if err != nil {
		return err
	}
	// The folder may be a safe copy from before other changes of size, so its own size tells nothing.
	return issue(dir, replicas, authority, firstToken, &endings.known, set.next(time.Now()))
}

func issue(dir string, replicas []string, authority *pki.Authority, firstToken plan.Digest, known *ended, set generation) error {
	hosts, err := hostsOf(replicas)
	if err != nil {
		return err
	}
	caPath := filepath.Join(dir, pki.CAFile)
	if _, err := os.Stat(caPath); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s exists, and this would overwrite the keys beside it", caPath), err)
	}
	folders := make([]string, len(hosts))
	for i := range folders {
		folders[i] = filepath.Join(dir, fmt.Sprintf("hq%d", i+1))
		if files, _ := os.ReadDir(folders[i]); len(files) > 0 { // one that cannot be read cannot be written either
			return fmt.Errorf("%s is not empty, and this would overwrite any keys in it", folders[i])
		}
	}
	for i, host := range hosts {
		folder := folders[i]
		if err := authority.Issue(folder, pki.ReplicaName(i+1), host); err != nil {
			return err
		}
		err := errors.Join(
			durable.Save(filepath.Join(folder, firstTokenFile), firstTokenFormat, firstToken),
			durable.Save(filepath.Join(folder, endedFile), endedFormat, known),
			saveSize(folder, len(hosts)),
			set.save(folder),
		)
		if err != nil {
			return err
		}
	}
	ca, err := os.ReadFile(filepath.Join(dir, "hq1", pki.CAFile))
	if err != nil {
		return err
	}
	return durable.WriteFile(caPath, ca)
}

func hostsOf(replicas []string) ([]string, error) {
	if n := len(replicas); n != 1 && n != 3 && n != 5 {
		return nil, fmt.Errorf("a cluster has 1, 3 or 5 replicas, not %d", n)
	}
	hosts := make([]string, len(replicas))
	for i, addr := range replicas {
		host, _, err := net.SplitHostPort(addr)
		if err != nil {
			return nil, fmt.Errorf("replica %d: %w", i+1, err)
		}
		if slices.Contains(replicas[:i], addr) {
			return nil, fmt.Errorf("%s is listed twice, and each replica needs an address of its own", addr)
		}
		hosts[i] = host
	}
	return hosts, nil
}

func saveSize(folder string, size int) error {
	return durable.Save(filepath.Join(folder, sizeFile), sizeFormat, size)
}

// loadSize returns zero for a folder of releases 1 to 3, which wrote none.
func loadSize(folder string) (size int, _ error) {
	if err := durable.Load(filepath.Join(folder, sizeFile), sizeFormat, &size); !errors.Is(err, fs.ErrNotExist) {
		return size, err
	}
	return 0, nil
}

// noteSize gives an identity folder of an earlier release the number, once HQ is open.
func (s *server) noteSize(open bool) error {
	if !open || s.sized.Load() {
		return nil
	}
	err := saveSize(s.identity.Dir(), len(s.replicas))
	s.sized.Store(err == nil)
	return err
}
