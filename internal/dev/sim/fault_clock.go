package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// clockSource joins package time. It maps the file of SetClockOffset, which lies beside the
// configuration of a node or the profile of a command.
const clockSource = `package time

import (
	"internal/stringslite"
	"syscall"
	"unsafe"
)

var offsetSeconds = func() *int64 {
	commandLine, _ := readFile("/proc/self/cmdline")
	_, rest, isNode := stringslite.Cut(string(commandLine), "\x00--config\x00")
	flags := syscall.O_RDWR | syscall.O_CREAT
	if !isNode {
		_, rest, _ = stringslite.Cut(string(commandLine), "\x00--profile\x00")
		flags = syscall.O_RDWR
	}
	path, _, _ := stringslite.Cut(rest, "\x00")
	descriptor, err := syscall.Open(path+".clock", flags, 0o600)
	if err != nil {
		return new(int64)
	}
	defer syscall.Close(descriptor)
	syscall.Ftruncate(descriptor, 8)
	mapped, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&mapped[0]))
}()
`

// BuildClockExecutable builds the module that contains sourceDirectory into outputDirectory, with a
// standard library whose wall clock follows SetClockOffset. It returns the path of the binary.
func BuildClockExecutable(ctx context.Context, sourceDirectory, outputDirectory string) (string, error) {
	runGo := func(arguments ...string) ([]byte, error) {
		command := exec.CommandContext(ctx, "go", arguments...)
		command.Dir = sourceDirectory
		output, err := command.CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("go %q: %w: %s", arguments, err, output)
		}
		return bytes.TrimSpace(output), nil
	}
	root, err := runGo("env", "GOROOT")
	if err != nil {
		return "", err
	}
	library := filepath.Join(string(root), "src", "time")
	original, err := os.ReadFile(filepath.Join(library, "time.go"))
	if err != nil {
		return "", err
	}
	const reading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()"
	patched := bytes.Replace(original, []byte(reading), []byte(reading+"; sec += *offsetSeconds"), 1)
	if bytes.Equal(patched, original) {
		return "", fmt.Errorf("time.go in %q does not contain %q", library, reading)
	}
	files, replacements := map[string][]byte{"time.go": patched, "offset.go": []byte(clockSource)}, map[string]string{}
	for name := range files {
		replacements[filepath.Join(library, name)] = filepath.Join(outputDirectory, name)
	}
	files["overlay.json"], err = json.Marshal(map[string]any{"Replace": replacements})
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(outputDirectory, name), content, 0o600))
	}
	if err != nil {
		return "", err
	}
	executable, overlay := filepath.Join(outputDirectory, "fedstore"), filepath.Join(outputDirectory, "overlay.json")
	_, err = runGo("build", "-overlay", overlay, "-o", executable, "github.com/fedstore/fedstore/cmd/fedstore")
	return executable, err
}

// SetClockOffset steps the wall clock of one process, or of a site with its two profiles, to the true
// time plus offset. It affects only a binary of BuildClockExecutable, at once and after a restart.
func (f *Federation) SetClockOffset(name string, offset time.Duration) error {
	resolved, err := f.resolveTarget(name)
	var paths []string
	for _, role := range resolved.roles {
		paths = append(paths, f.getConfigPath(resolved.site, role))
	}
	if name == resolved.site {
		paths = append(paths, f.GetUserProfile(name), f.GetAdminProfile(name))
	}
	for _, path := range paths {
		// Running processes have mapped the file, so it is neither truncated nor replaced.
		file, openErr := os.OpenFile(path+".clock", os.O_WRONLY|os.O_CREATE, 0o600)
		if openErr != nil {
			return openErr
		}
		err = errors.Join(err, binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close())
	}
	return err
}
