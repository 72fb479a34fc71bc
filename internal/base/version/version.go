// Package version identifies the running build and the federation versions that it supports.
package version

import (
	"cmp"
	"runtime"
	"runtime/debug"
)

// release is set by `make dist`.
var release string

// Build is what the Go toolchain recorded in the binary.
type Build struct {
	// Version is the release, the module's tag or pseudo-version, or "(devel)".
	Version string `json:"version"`
	// Commit is empty for a build outside a git checkout.
	Commit    string `json:"commit"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
	// FederationVersion is Supported.
	FederationVersion uint32 `json:"federation_version"`
}

// GetBuild returns the running build.
func GetBuild() Build {
	build := Build{
		Version: "(devel)", GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
		FederationVersion: Supported,
	}
	if info, found := debug.ReadBuildInfo(); found {
		build.Version = cmp.Or(release, info.Main.Version, build.Version)
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				build.Commit = setting.Value
			}
		}
	}
	return build
}
