package console

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/principal"
)

func TestTokensExpireAndAreBoundedPerPrincipal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table tokenTable
		isValid := func(token string) bool {
			_, isValid := table.findToken(token)
			return isValid
		}
		aliceToken := table.addToken(principal.Principal{Name: "alice"}, time.Hour)
		var bobTokens []string
		for range maxTokensPerPrincipal + 1 {
			time.Sleep(time.Second)
			bobTokens = append(bobTokens, table.addToken(principal.Principal{Name: "bob"}, time.Hour))
		}
		require.Equal(t, []bool{true, false, true, false}, []bool{isValid(aliceToken), isValid(bobTokens[0]), isValid(bobTokens[1]), isValid("")})

		time.Sleep(time.Hour)
		require.False(t, isValid(aliceToken))
		require.False(t, isValid(bobTokens[maxTokensPerPrincipal]))
	})
}
