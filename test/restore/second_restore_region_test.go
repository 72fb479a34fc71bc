package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
)

// Between the restores, the owner publishes the collection again in the wider region.
func TestSecondRestoreKeepsTheNarrowerRegionOfItsBackup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		older := f.takeBackup()
		roots := map[string]string{}
		for _, name := range []string{"explicit", "default"} {
			roots[name] = f.WriteFiles(t, name, map[string][]byte{"a": []byte(name)})
			f.RunAsUser(t, owner, "publish", roots[name], "--name", name, "--region", "north")
			f.RunAsUser(t, owner, "protect", name+":")
		}
		newer := f.takeBackup()
		f.restoreWithDataLoss(older)
		restoretest.ConfirmEverything(t, f.Federation)
		for name, flags := range map[string][]string{"explicit": {"--region", "world"}, "default": nil} {
			f.RunAsUser(t, owner, append([]string{"publish", roots[name], "--name", name}, flags...)...)
		}

		f.restoreWithDataLoss(newer)
		restoretest.ConfirmEverything(t, f.Federation)
		for name := range roots {
			f.WriteFiles(t, name, map[string][]byte{"later": []byte("later " + name)})
			f.RunAsUser(t, owner, "protect", name+":")
			for _, path := range []string{"a", "later"} {
				require.Contains(t, string(f.RunAsUser(t, owner, "stat", name+":"+path, "--json").Stdout), `"region":"north"`, name)
			}
		}
	})
}
