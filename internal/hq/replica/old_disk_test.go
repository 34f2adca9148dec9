package replica

import (
	"os"
	"testing"
)

func TestADiskOfALostClusterErasesNothingOfTheNewOne(t *testing.T) {
	for name, powerCut := range map[string]bool{"the others run": false, "all start together": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			for range 3 {
				leader := c.settle()
				c.stop(leader)
				c.settle()
				c.start(leader)
			}
			c.write(c.settle(), numbered("lost", 5)...)
			c.stop(c.all()...)
			old := c.copyDisk(3)
			for _, n := range c.all() {
				c.setDisk(n, nil)
			}
			c.start(c.all()...)
			c.write(c.settle(), "acknowledged")

			back := []int{3}
			if powerCut {
				back = c.all()
			}
			c.stop(back...)
			c.setDisk(3, old)
			c.start(back...)
			c.write(c.settle(), "later")
			c.expect("acknowledged", "later")
			if _, err := os.Stat(c.file(3) + ".replaced"); err != nil {
				t.Errorf("the old log was not set aside: %v", err)
			}
		})
	}
}
