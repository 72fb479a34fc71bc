package reads

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// BenchmarkSmallObjects copies 500 of the 5,000 files of 8 KiB in one stripe with fetch, and with rclone at
// its default of 4 transfers and at 128. The source "seed" is fragments with a grant of the whole stripe,
// and "keys" is fragments after the project has lost the stripe's last record.
func BenchmarkSmallObjects(b *testing.B) {
	const fileCount, copiedCount, fileSize = 5000, 500, 8 << 10
	files, data := map[string][]byte{}, simtest.GenerateBytes(0, fileCount*fileSize)
	for i := range fileCount {
		directory := "small"
		if i >= copiedCount {
			directory = "unread"
		}
		files[fmt.Sprintf("%s/%04d", directory, i)] = data[i*fileSize:][:fileSize]
	}
	federation, memoryServer := startStudy(b, files), startMemoryServer(b, files)
	fetchSource := "origin"
	for _, source := range []string{"memory", "origin", "seed", "keys"} {
		switch source {
		case "seed":
			require.NoError(b, federation.KillTarget(b.Context(), ownerSite+"-agent"))
			fetchSource = "durable"
		case "keys":
			federation.RunAsUser(b, ownerSite, "project", "remove", "study", fmt.Sprint("data/unread/", fileCount-1))
		}
		if source != "memory" {
			b.Run(filepath.Join(source, "fetch"), func(b *testing.B) {
				timeDownloads(b, federation, files, "small", func(outputDirectory string) *exec.Cmd {
					return federation.NewCommand(b.Context(), federation.GetUserProfile(readerSite), "fetch", "study:data/small", outputDirectory, "--source", fetchSource)
				})
			})
		}
		for _, transferCount := range []string{"4", "128"} {
			b.Run(filepath.Join(source, "rclone-"+transferCount), func(b *testing.B) {
				timeDownloads(b, federation, files, "small", func(outputDirectory string) *exec.Cmd {
					credentials := memoryServer
					if source != "memory" {
						credentials = issueCredentials(b, federation)
					}
					command := newCopyCommand(b, "rclone", credentials, "data/small", outputDirectory)
					command.Args = append(command.Args, "--transfers", transferCount)
					return command
				})
			})
		}
	}
}
