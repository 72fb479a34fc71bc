package s3

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

func TestAgentRecognizesEveryVersionOfKeys(t *testing.T) {
	issuer := &Issuer{[]byte("signing key")}
	for prefix, history := range map[string]principal.HistoryID{accessKeyPrefix: {}, version3Prefix: {1}} {
		accessKeyID, secretKey := issuer.IssueKeys(principal.Principal{Name: "a", History: history}, time.Now().Add(time.Hour))
		require.Equal(t, prefix, accessKeyID[:len(prefix)])
		require.True(t, dataset.HasCredential([]byte(accessKeyID+":"+secretKey)), prefix)
	}
}
