package view

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

func TestCallerLearnsThatAnOlderLeaderLacksTheMethod(t *testing.T) {
	for _, code := range []codes.Code{codes.Unimplemented, codes.PermissionDenied} {
		require.Equal(t, code, status.Code(convertForwardedError(errcode.FromRPC(status.Error(code, "answer")))))
	}
	require.NoError(t, convertForwardedError(nil))
}
