package swap

import (
	"testing"
	"time"

	"kestrel/internal/platform/knownissue"
)

func TestAWrongAnnouncementCanBeCorrectedOnAStoppedLine(t *testing.T) {
	s := servingNames(t, 3, 2)
	s.wait(time.Minute)
	s.node.Prepare(s.now, "m000")
	s.node.Prepare(s.now, "m001")
	s.wait(time.Minute)
	s.node.Prepare(s.now, "m002")
	s.wait(time.Second)
	corrected := s.orders.Load.Version == "m002-2"
	if !corrected {
		s.wait(preparedFor - time.Minute)
	}
	s.loads("m002-2")
	knownissue.Expect(t, corrected, "it loads only once the earlier announcement has lapsed")
}
