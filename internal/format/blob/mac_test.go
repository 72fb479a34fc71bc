package blob

import (
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMACMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.SliceOfN(rapid.Byte(), 0, sha256.BlockSize).Draw(t, "key")
		message := rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "message")
		expected, actual := hmac.New(sha256.New, key), computeMAC(key, message)
		expected.Write(message)
		require.Equal(t, expected.Sum(nil), actual[:])
	})
}
