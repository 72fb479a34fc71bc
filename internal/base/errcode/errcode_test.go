package errcode

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

func TestExitCodeSurvivesWrappingAndTransport(t *testing.T) {
	for code, expected := range map[Code]int{Other: 1, Conflict: 1, Invalid: 2, Denied: 3, NotFound: 3, Unavailable: 4, Corrupt: 5, Placement: 6} {
		// The cause has another code, and a path that a protobuf string cannot hold.
		err := fmt.Errorf("outer: %w", New(code, "path \xff: %w", New(Corrupt, "inner")))
		failure := ToFailure(err)
		_, marshalErr := proto.Marshal(failure)
		require.NoError(t, marshalErr)
		for _, received := range []error{err, FromFailure(failure), FromRPC(status.Convert(err).Err())} {
			require.Equal(t, expected, GetExitCode(received), received)
		}
	}
	require.Equal(t, []int{0, 1, 4}, []int{GetExitCode(nil), GetExitCode(errors.New("plain")), GetExitCode(context.DeadlineExceeded)})
}
