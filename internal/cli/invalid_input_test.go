package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestInvalidInputIsRefusedWithItsCause(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("f\x00e\x00d\x00"), 0o600))
	for expected, arguments := range map[string][]string{
		"--name is empty": {"find", "data:", "--name", ""},
		"--hash is empty": {"find", "data:", "--hash", ""},
		"UTF-16":          {"login", "--token-file", tokenPath},
	} {
		var stderr bytes.Buffer
		exitCode := Run(t.Context(), append([]string{"--profile", t.TempDir()}, arguments...), io.Discard, &stderr)
		assert.Equal(t, 2, exitCode, expected)
		assert.Contains(t, stderr.String(), expected)
	}
}
