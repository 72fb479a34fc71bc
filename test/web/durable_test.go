package web

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The objects share a stripe and are read without a pause, so requests for its seed are in progress
// during each change of access.
func TestConcurrentDurableGetsFollowEachChangeOfAccess(t *testing.T) {
	t.Parallel()
	const objectCount = 16
	files := map[string][]byte{}
	for i := range objectCount {
		files[fmt.Sprint(i)] = simtest.GenerateBytes(byte(i), 1000*i)
	}
	federation := startFederation(t, 5, files)
	federation.RunAsUser(t, ownerSite, "protect", "data:")
	require.NoError(t, federation.KillTarget(t.Context(), ownerSite+"-agent"))
	client, reader := newS3Client(t, federation, readerSite), sim.GetUser(readerSite)

	for _, step := range []struct {
		arguments []string
		// Afterwards the first deniedCount objects have deniedStatus.
		deniedCount, deniedStatus int
	}{
		{[]string{"grant", "study", reader}, 0, 0},
		{[]string{"revoke", "study", reader}, objectCount, http.StatusForbidden},
		{[]string{"grant", "study", reader}, 0, 0},
		{[]string{"project", "remove", "study", "data/0", "data/1"}, 2, http.StatusNotFound},
		{[]string{"revoke", "study", reader}, objectCount, http.StatusForbidden},
	} {
		var isAcknowledged atomic.Bool
		var readers sync.WaitGroup
		for i := range objectCount {
			readers.Go(func() {
				for checkedCount := 0; checkedCount < 3 && !t.Failed(); {
					isChecked := isAcknowledged.Load()
					actual := client.sendRequest(t, http.MethodGet, fmt.Sprint("/study/data/", i))
					if !isChecked {
						continue
					}
					checkedCount++
					if i < step.deniedCount {
						assert.Equal(t, step.deniedStatus, actual.status, "object %d after %v", i, step.arguments)
					} else if assert.Equal(t, http.StatusOK, actual.status, "object %d after %v", i, step.arguments) {
						assert.Equal(t, string(files[fmt.Sprint(i)]), string(actual.body))
					}
				}
			})
		}
		federation.RunAsUser(t, ownerSite, step.arguments...)
		isAcknowledged.Store(true)
		readers.Wait()
	}
}
