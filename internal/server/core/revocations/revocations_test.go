package revocations

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func TestFailingRemovalBlocksNoOtherRepetition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failing := sharing.Removal{Revocation: sharing.Revocation{Name: "failing", User: "carol@site01"}}
		r := &repeater{pending: List{Removals: []sharing.Removal{failing, {Revocation: sharing.Revocation{Name: "other"}}}}}
		disabling := membership.Revocation{Site: "site01", Name: "carol", IsDisabling: true}
		var repeatedNames []string
		repeatRemoval := func(removal sharing.Removal) error {
			if removal.Name == failing.Name {
				return errors.New("permanent failure")
			}
			repeatedNames = append(repeatedNames, removal.Name)
			return nil
		}
		for range 2 {
			require.Error(t, r.drainRemovals(repeatRemoval))
			require.True(t, r.isPostponed(disabling))
			time.Sleep(postponementTimeout / 2)
		}
		require.False(t, r.isPostponed(disabling))
		require.Equal(t, []string{"other"}, repeatedNames)
		require.Equal(t, []sharing.Removal{failing}, r.pending.Removals)
	})
}
