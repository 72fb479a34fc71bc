// Package disktest damages a disk beneath its file system, so that the page cache still has the right bytes.
package disktest
