package compactor

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedCompactionFailureIsLoggedOnce(t *testing.T) {
	failures, lost := failureFilter{}, errors.New("stripe 1 is lost")
	require.True(t, failures.recordResult(1, lost))
	require.False(t, failures.recordResult(1, lost))
	require.True(t, failures.recordResult(2, lost))
	require.True(t, failures.recordResult(1, errors.New("stripe 2 is lost")))
	require.False(t, failures.recordResult(2, nil))
	require.True(t, failures.recordResult(2, lost))
}
