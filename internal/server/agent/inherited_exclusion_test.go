package agent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExclusionThatTheClientReadBeforeItsRemovalStaysRemoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files := f.writeSampleFiles()
	publish := func(excludes, inherited, removed []string) {
		request := f.newRequest()
		request.Excludes, request.InheritedExcludes, request.RemovedExcludes = excludes, inherited, removed
		_, err := f.callPublish(f.alice, request)
		require.NoError(t, err)
	}
	f.writeFile("secret", []byte("secret"))
	remembered := []string{"lar*", "secret"}
	publish(remembered, nil, nil)
	publish(remembered[1:], remembered, remembered[:1])
	publish([]string{"lar*", "secret", "*.tmp"}, remembered, nil)
	f.checkIndex(t, files)
}
