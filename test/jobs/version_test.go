package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestRefusalsBeforeVersion4NameTheLaggingNode(t *testing.T) {
	t.Parallel()
	virtual.RunAtVersion3(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		f := &fixture{Federation: federation, t: t, files: newSmallFiles()}
		f.runCommand(0, "publish", f.WriteFiles(t, "data", f.files), "--name", "data")
		time.Sleep(10 * time.Second)
		for _, arguments := range [][]string{{"protect", "data:", "--detach"}, {"archive", "data:"}, {"usage"}} {
			require.Regexp(t, "gateway.*site01.* does not answer", string(f.runCommand(4, arguments...).Stderr), arguments)
		}
	})
}
