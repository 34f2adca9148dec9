// Package skew shifts the clocks that one running Go process sees, from outside and without privileges.
//
// Go reads its wall clock and its monotonic clock through one pointer to the kernel's clock_gettime in the vDSO.
// A process's parent may write to its memory, as a debugger does, and so point that at a routine which adds an offset.
// The clock that runs through suspend is read by a system call, and stays true.
package skew

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"
)

// Supported says whether this system's processes can be shifted.
const Supported = runtime.GOOS == "linux" && runtime.GOARCH == "amd64"

// offsetsSize is the room for the offsets of CLOCK_REALTIME and CLOCK_MONOTONIC, in nanoseconds, before the routine.
const offsetsSize = 16

// routine is clock_gettime(rdi, rsi) plus the clock's offset. It reads the offset before and after the clock,
// since a thread that was stopped in between would otherwise return a time from neither side of a shift.
const routine = "" +
	"\x4c\x8d\x05\xe9\xff\xff\xff" + // lea  r8, [the offsets]
	"\x49\x8b\x14\xf8" + //             mov  rdx, [r8+rdi*8]
	"\xb8\xe4\x00\x00\x00" + //         mov  eax, SYS_clock_gettime
	"\x0f\x05" + //                     syscall
	"\x49\x3b\x14\xf8" + //             cmp  rdx, [r8+rdi*8]
	"\x75\xef" + //                     jne  the first mov
	"\x48\x69\x06\x00\xca\x9a\x3b" + // imul rax, [rsi], 1e9
	"\x48\x03\x46\x08" + //             add  rax, [rsi+8]
	"\x48\x01\xd0" + //                 add  rax, rdx
	"\x48\x99" + //                     cqo
	"\xb9\x00\xca\x9a\x3b" + //         mov  ecx, 1e9
	"\x48\xf7\xf9" + //                 idiv rcx
	"\x48\x89\x06" + //                 mov  [rsi], rax
	"\x48\x89\x56\x08" + //             mov  [rsi+8], rdx
	"\x31\xc0" + //                     xor  eax, eax
	"\xc3" //                           ret

// Offsets is how far a process's clocks are ahead of the machine's.
type Offsets struct{ Wall, Monotonic time.Duration }

// Set gives a process its offsets until it ends. The process must be stopped, and a child of this one.
// The first call must leave the monotonic clock alone, since a thread may be half-way through reading the true one.
func Set(pid int, to Offsets) error {
	if !Supported {
		return errors.New("the lab can shift clocks only on Linux on amd64")
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	vdso, data, err := regions(pid)
	if err != nil {
		return err
	}
	original, spare, err := survey(io.NewSectionReader(memory, vdso.from, vdso.to-vdso.from))
	if err != nil {
		return fmt.Errorf("read the vDSO: %w", err)
	}
	patch := slices.Concat(word(int64(to.Wall)), word(int64(to.Monotonic)), []byte(routine))
	at := vdso.to - int64(len(patch))
	if at < vdso.from+spare {
		return errors.New("the vDSO has no room to spare")
	}
	if _, err := memory.WriteAt(patch, at); err != nil {
		return err
	}
	return repoint(memory, data, vdso.from+original, at+offsetsSize)
}

func word(n int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(n)) }

type region struct{ from, to int64 }

// regions returns where a process has its vDSO, and its program's variables.
func regions(pid int) (vdso region, data []region, err error) {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return vdso, nil, err
	}
	for line := range strings.Lines(string(maps)) {
		var r region
		var mode string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &r.from, &r.to, &mode); err != nil {
			continue // the kernel's own addresses
		}
		switch {
		case strings.HasSuffix(line, "[vdso]\n"):
			vdso = r
		case mode != "rw-p":
		case len(data) == 0 && strings.Contains(line, "/"), len(data) == 1 && data[0].to == r.from:
			data = append(data, r) // those with a value in the file, and the zeroed ones after them
		}
	}
	if vdso.to == 0 {
		return vdso, nil, errors.New("the process has no vDSO")
	}
	return vdso, data, nil
}

// survey returns where clock_gettime is in a vDSO, and where the bytes begin that no running process needs.
func survey(image io.ReaderAt) (clockGettime, spare int64, err error) {
	file, err := elf.NewFile(image)
	if err != nil {
		return 0, 0, err
	}
	for _, section := range file.Sections {
		spare = max(spare, int64(section.Offset+section.Size))
	}
	// The table of sections follows them, and the next call must still be able to read it.
	spare += int64(len(file.Sections)*binary.Size(elf.Section64{})) + 8
	symbols, err := file.DynamicSymbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })
	if i < 0 {
		return 0, 0, errors.Join(errors.New("it has no clock_gettime"), err)
	}
	return int64(symbols[i].Value), spare, nil
}

// repoint changes the variable that holds the old address, unless that has been done. It goes by value, since a
// stripped program has no names.
func repoint(memory *os.File, data []region, old, next int64) error {
	for _, r := range data {
		content := make([]byte, r.to-r.from)
		if _, err := memory.ReadAt(content, r.from); err != nil {
			return err
		}
		if bytes.Contains(content, word(next)) {
			return nil
		}
		if i := bytes.Index(content, word(old)); i >= 0 {
			_, err := memory.WriteAt(word(next), r.from+int64(i))
			return err
		}
	}
	return errors.New("the process does not read its clocks as Go does")
}
