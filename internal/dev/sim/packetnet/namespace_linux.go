package packetnet

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	deviceName          = "wan0"
	threadNamespacePath = "/proc/thread-self/ns/net"
	// deviceQueueLength, in packets, holds the bursts that arrive while readPackets is not scheduled.
	deviceQueueLength = 16384
)

// stockBuffers are the usual limits of Linux, in bytes. Each namespace has its own.
var stockBuffers = map[string]string{"tcp_rmem": "4096 131072 6291456", "tcp_wmem": "4096 16384 4194304"}

// runOnThread calls run on a thread that enter has moved to another network namespace, and moves that thread back.
// The thread is not simply ended, because its earlier child processes would receive their parent-death signal.
func runOnThread(enter, run func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		original, err := os.Open(threadNamespacePath)
		if err == nil {
			defer original.Close()
			err = enter()
		}
		if err == nil {
			err = run()
			if leaveErr := unix.Setns(int(original.Fd()), unix.CLONE_NEWNET); leaveErr != nil {
				result <- errors.Join(err, leaveErr)
				return // The thread ends with the goroutine.
			}
		}
		runtime.UnlockOSThread()
		result <- err
	}()
	return <-result
}

func (n *Namespace) runInside(run func() error) error {
	return runOnThread(func() error { return unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET) }, run)
}

// createNamespace returns a new namespace and its TUN device, which has address and the route to Subnet.
func createNamespace(address netip.Addr, congestionControl string) (_ *Namespace, device *os.File, err error) {
	var file *os.File
	err = runOnThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		if file, err = os.Open(threadNamespacePath); err != nil {
			return err
		}
		if device, err = createDevice(); err != nil {
			return err
		}
		return configureNamespace(address, congestionControl)
	})
	if err != nil {
		_, _ = file.Close(), device.Close() // Either may be nil.
		return nil, nil, err
	}
	return &Namespace{file}, device, nil
}

func createDevice() (*os.File, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(descriptor)
		return nil, fmt.Errorf("ioctl TUNSETIFF: %w", err)
	}
	return os.NewFile(uintptr(descriptor), deviceName), nil
}

// configureNamespace acts on the namespace of the calling thread. Congestion control is an attribute of the route,
// because a namespace's default must be in the host's net.ipv4.tcp_allowed_congestion_control.
func configureNamespace(address netip.Addr, congestionControl string) error {
	for _, arguments := range [][]string{
		{"link", "set", "lo", "up"},
		{"address", "add", address.String(), "dev", deviceName},
		{"link", "set", deviceName, "mtu", fmt.Sprint(maxPacketSize), "txqueuelen", fmt.Sprint(deviceQueueLength), "up"},
		{"route", "add", Subnet + ".0/24", "dev", deviceName, "congctl", congestionControl},
	} {
		if output, err := exec.Command("ip", arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("ip %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(output))
		}
	}
	for name, value := range stockBuffers {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	return nil
}
