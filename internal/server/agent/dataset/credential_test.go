package dataset

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestReencodedTokenIsACredential(t *testing.T) {
	token := "fedstore-user-v1." + strings.Repeat("Ab3_-", 100)
	for _, width := range []int{1, 9, 14, 50, 1000} {
		text := bytes.Join(slices.Collect(slices.Chunk([]byte(token), width)), []byte("\r\n"))
		require.True(t, HasCredential(text), "width %d", width)
		for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
			encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().Bytes(text)
			require.NoError(t, err)
			require.True(t, HasCredential(encoded), "width %d in UTF-16", width)
			require.True(t, HasCredential(encoded[:len(encoded)-1]), "width %d in truncated UTF-16", width)
		}
	}
	prose := "A token begins with fedstore-user-v1. " + strings.Repeat("Paste all of it into a file and then log in. ", 20)
	require.False(t, HasCredential([]byte(prose)))
}
