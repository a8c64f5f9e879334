package namespace

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// namespaceVariable is set in the process that Rerun starts.
const namespaceVariable = "TUVARA_DEVNET_NAMESPACES"

// toolDirectory holds nft and ip, and is not on an ordinary user's PATH.
const toolDirectory = "/usr/sbin"

// IsInside reports whether Rerun started this process.
func IsInside() bool { return os.Getenv(namespaceVariable) != "" }

// Rerun runs this program again, with arguments, in new network and mount namespaces, and returns
// its exit code. An ordinary user gets the required capabilities from a new user namespace.
func Rerun(ctx context.Context, arguments []string, stdout, stderr io.Writer) (int, error) {
	if _, err := exec.LookPath("nft"); err != nil {
		if _, err := exec.LookPath(toolDirectory + "/nft"); err != nil {
			return 0, fmt.Errorf("%w: %w; install the nftables package", ErrUnavailable, err)
		}
	}
	executable, err := os.Executable()
	if err != nil {
		return 0, err
	}
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.Stdout, command.Stderr = stdout, stderr
	command.Env = append(os.Environ(), namespaceVariable+"=1", "PATH="+os.Getenv("PATH")+":"+toolDirectory)
	// With Unshareflags, Go also makes all mounts private. In its own process group the child receives
	// Ctrl-C once, from Cancel.
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Setpgid: true, Pdeathsig: syscall.SIGKILL,
	}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	runtime.LockOSThread() // Pdeathsig is sent when the starting thread exits.
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return 0, fmt.Errorf("%w: %w; run as root, or enable unprivileged user namespaces", ErrUnavailable, err)
	}
	if err := command.Wait(); command.ProcessState.ExitCode() < 0 {
		return 0, fmt.Errorf("process in the network namespace: %w", err)
	}
	return command.ProcessState.ExitCode(), nil
}

// Enter brings up the loopback interface of the new network namespace, on its first call. It fails
// if any interface is up already, so that no fault is ever injected into a network that is in use.
func Enter() error { return enterNamespacesOnce() }

var enterNamespacesOnce = sync.OnceValue(func() error {
	if !IsInside() {
		return errors.New("the process is not in private network and mount namespaces")
	}
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	for _, networkInterface := range interfaces {
		if networkInterface.Flags&net.FlagUp != 0 {
			return fmt.Errorf("%s is set, but interface %s is up: unset the variable", namespaceVariable, networkInterface.Name)
		}
	}
	return enableLoopback()
})

func enableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	return os.NewSyscallError("enable interface lo", unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}

// MountSmallDisk mounts an empty file system of sizeBytes at directory.
func MountSmallDisk(directory string, sizeBytes int) error {
	if err := Enter(); err != nil {
		return err
	}
	return os.NewSyscallError("mount "+directory, unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%d,mode=700", sizeBytes)))
}

// UnmountSmallDisk removes the file system that MountSmallDisk mounted at directory.
func UnmountSmallDisk(directory string) error {
	return os.NewSyscallError("unmount "+directory, unix.Unmount(directory, unix.MNT_DETACH))
}
