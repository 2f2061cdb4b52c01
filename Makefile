# The front door. CMake does the building; CONTRIBUTING.md explains each target.
BUILD ?= build
PREFIX ?= /usr/local
JOBS ?= $(shell nproc)
# Debian's own interpreter, because that is where Debian's numpy and pytest are.
PYTHON ?= /usr/bin/python3
PYTEST = CORVANE=$(abspath $(BUILD))/corvane $(PYTHON) -m pytest
SOURCES = $(shell find src tests $(wildcard bench) -name '*.[ch]pp')

.PHONY: corvane everything packages install deb demo test lint unit blackbox realtime soak audit fuzz sanitize format clean
.NOTPARALLEL:

corvane: $(BUILD)/build.ninja
	cmake --build $(BUILD) -j $(JOBS) --target corvane

everything: $(BUILD)/build.ninja
	cmake --build $(BUILD) -j $(JOBS)

packages:
	@tools/install-packages

$(BUILD)/build.ninja: | packages
	cmake -S . -B $(BUILD) -G Ninja

install: corvane
	DESTDIR="$(DESTDIR)" cmake --install $(BUILD) --prefix "$(PREFIX)" --strip

deb: corvane
	cd $(BUILD) && cpack

demo: corvane
	$(BUILD)/corvane rehearse shows/club.toml scenarios/quiet.toml --out out/quiet
	$(BUILD)/corvane rehearse shows/club.toml scenarios/bad-night.toml --out out/bad-night

test: lint unit blackbox realtime

lint: $(BUILD)/build.ninja
	clang-format --dry-run --Werror $(SOURCES)
	cmake --build $(BUILD) --target console_types

unit: everything
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure --no-tests=error

blackbox: everything
	$(PYTEST) -m 'not realtime and not soak'

# Last, and one at a time: these share the machine's real time with nothing else.
realtime: everything
	$(PYTEST) -m 'realtime and not soak'

soak: everything
	$(PYTEST) -m soak

audit: corvane
	cd tests/audit && CORVANE=$(abspath $(BUILD))/corvane $(PYTHON) -m outside all

# Instrumented builds, by clang: build-address (with undefined behaviour, and libFuzzer's counters) and build-thread.
$(BUILD)-%/build.ninja: | packages
	cmake -S . -B $(@D) -G Ninja -DCMAKE_CXX_COMPILER=clang++ -DCORVANE_SANITIZER=$*

FUZZ_SECONDS ?= 600
fuzz: $(BUILD)-address/build.ninja
	cmake --build $(BUILD)-address -j $(JOBS) --target fuzz
	tools/fuzz $(BUILD)-address/fuzz $(FUZZ_TARGETS) --seconds $(FUZZ_SECONDS) --jobs $(JOBS)

format: packages
	clang-format -i $(SOURCES)

clean:
	rm -rf $(BUILD) out
