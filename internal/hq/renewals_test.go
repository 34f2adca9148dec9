package hq

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/trust"
	"kestrel/internal/pki"
)

func TestOnlyTimelyRenewalsAreGathered(t *testing.T) {
	var r renewals
	now := time.Now()
	record := func(life time.Duration) api.MachineRecord {
		return api.MachineRecord{Key: "key", Expires: now.Add(life)}
	}
	if r.canWait(record(pki.CertificateLife), trust.Applicant{Key: "other"}, now) {
		t.Error("a new key was put off")
	}
	if r.canWait(record(24*time.Hour), trust.Applicant{Key: "key"}, now) {
		t.Error("a certificate with a day left was put off")
	}
	if !r.canWait(record(pki.CertificateLife), trust.Applicant{Key: "key"}, now) || len(r.take()) > 0 {
		t.Error("a new certificate was renewed")
	}
	for call := range 4 * trust.MaxApplicants {
		if !r.canWait(record(pki.CertificateLife/3), trust.Applicant{Name: fmt.Sprint(call / 2), Key: "key"}, now) {
			t.Fatal("a timely renewal did not wait")
		}
	}
	if batches := r.take(); len(batches) != 2 || len(r.take()) > 0 {
		t.Errorf("machines for two entries, which each called twice, made %d", len(batches))
	}
}
