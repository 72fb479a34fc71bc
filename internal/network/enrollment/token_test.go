package enrollment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func encodeTestToken(t testing.TB) (*Token, string) {
	token := NewToken(UserToken, "alice", "federation", &pb.Site{Name: "north", CaCertificate: []byte("certificate"), CoreAddress: "127.0.0.1:7400"})
	text, err := token.Encode()
	require.NoError(t, err)
	return token, text
}

func TestTokenText(t *testing.T) {
	expected, text := encodeTestToken(t)
	actual, err := ParseToken(UserToken, " "+text[:40]+"\r\n"+text[40:]+"\n")
	require.NoError(t, err, "a mail client may wrap the token")
	require.Equal(t, expected.GetPublicKey(), actual.GetPublicKey())
	require.Equal(t, "alice", actual.Name)
	require.Equal(t, "127.0.0.1:7400", actual.Issuer.Sites[0].CoreAddress)

	_, err = ParseToken(SiteToken, text)
	require.ErrorContains(t, err, "fedstore login")
	for size := range len(text) {
		_, err := ParseToken(UserToken, text[:size])
		require.Equal(t, errcode.Invalid, errcode.Get(err))
	}
}

func FuzzParseToken(f *testing.F) {
	_, text := encodeTestToken(f)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseToken(UserToken, text); err == nil {
			require.Len(t, token.Issuer.Sites, 1)
			require.Len(t, token.GetPublicKey(), 32)
		}
	})
}
