// Package pagecache makes a verification read the disk instead of the kernel's copy of a file. Outside Linux it has
// no effect.
package pagecache

// File is an open file, such as an *os.File. It must stay open during a call. A file that is not one of the
// operating system has the descriptor ^uintptr(0), and is ignored.
type File interface{ Fd() uintptr }
