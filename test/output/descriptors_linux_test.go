package output

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func testDescriptorLimit(t *testing.T, s *session) {
	files := map[string][]byte{"large": simtest.GenerateBytes(1, 64<<20)}
	for i := range 3000 {
		files[fmt.Sprintf("%03d/%d", i%300, i)] = fmt.Appendf(nil, "%3000d", i)
	}
	for i := range 150 {
		files[fmt.Sprintf("%03d/blocks", i)] = files["large"][i+1:][:300<<10]
	}
	s.shareFiles(files)
	s.runAsOwner("protect", s.collection+":")
	for _, limit := range []int{128, 256} {
		for _, source := range []string{"origin", "durable"} {
			output := t.TempDir()
			for range 2 {
				ctx, cancel := context.WithTimeout(t.Context(), simtest.Timeout)
				fetch := s.NewCommand(ctx, s.reader, "fetch", s.project+":", output, "--source", source)
				script := fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, limit)
				fetch.Path, fetch.Args = "/bin/sh", append([]string{"sh", "-c", script, fetch.Path}, fetch.Args[1:]...)
				messages, err := fetch.CombinedOutput()
				cancel()
				require.NoError(t, err, "limit %d, source %s: %.1000s", limit, source, messages)
			}
			s.requireFetched(output)
		}
	}
}
