# The entry point. CMake does the building; CONTRIBUTING.md explains each target.
BUILD ?= build
PREFIX ?= /usr/local
JOBS ?= $(shell nproc)
# Debian's own interpreter, because that is where Debian's numpy and pytest are.
PYTHON ?= /usr/bin/python3
PYTEST = CORVANE=$(abspath $(BUILD))/corvane $(PYTHON) -m pytest
# At idle priority, or it would keep the processes of a lockstep run waiting at every step.
TIDY = chrt --idle 0 cmake --build $(BUILD) -j $(JOBS) --target tidy -- -k 0
ROOMY = $(shell [ $(JOBS) -ge 8 ] && echo yes)
BUILT = --no-print-directory --assume-old=everything --assume-old=with-tests
SOURCES = $(shell find $(wildcard src lab tests bench) -name '*.[ch]pp')

.PHONY: corvane everything packages with-tests install deb demo test lint tidy unit blackbox realtime soak defects audit promises fuzz sanitize format clean
ifndef SIDE_BY_SIDE
.NOTPARALLEL:
endif

corvane: $(BUILD)/build.ninja
	cmake --build $(BUILD) -j $(JOBS) --target programs

everything: with-tests
	cmake --build $(BUILD) -j $(JOBS)

packages:
	@tools/install-packages

$(BUILD)/build.ninja:
	@tools/install-packages packages.txt
	cmake -S . -B $(BUILD) -G Ninja -DBUILD_TESTING=OFF

with-tests: packages
	@grep -qsx BUILD_TESTING:BOOL=ON $(BUILD)/CMakeCache.txt && [ -f $(BUILD)/build.ninja ] || \
	  cmake -S . -B $(BUILD) -G Ninja -DBUILD_TESTING=ON

# Left by sudo, CMake's list of the files would be root's, and would stop the user's next `make deb` or `make test`.
install: corvane
	DESTDIR="$(DESTDIR)" cmake --install $(BUILD) --prefix "$(PREFIX)" --strip
	@rm -f $(BUILD)/install_manifest.txt

deb: corvane
	cd $(BUILD) && cpack

# At a terminal the show plays until Ctrl-C. In a script it ends by itself.
DEMO_SECONDS ?= $$([ -t 0 ] && echo 0 || echo 30)
demo: corvane
	@echo "A bad night at the club, in lockstep at 4 ms: time waits for the slowest process, so any machine gives this verdict."
	$(BUILD)/corvane rehearse shows/club.toml scenarios/bad-night.toml --lockstep --out out/bad-night
	@echo; echo "That was in lockstep, which says nothing about speed. Now the same club, as the nodes that a crew installs:"
	@timeout --foreground --preserve-status --signal=INT $(DEMO_SECONDS) $(BUILD)/corvane up shows/club.toml --installed

# Each of the three ends on a few long jobs, so together they waste fewer cores. Each prints when it has finished.
test: everything
	@$(MAKE) $(BUILT) --jobs=$(if $(ROOMY),3,1) --output-sync=target SIDE_BY_SIDE=yes lint unit blackbox

lint: with-tests
	@clang-format --dry-run --Werror $(SOURCES)
	cmake --build $(BUILD) --target console_types
	$(PYTHON) tools/lint-scripts
	@$(if $(ROOMY),$(TIDY),echo 'SKIPPED clang-tidy: it takes an hour of processor time. `make tidy` runs it')

tidy: with-tests
	$(TIDY)

unit: everything
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure --no-tests=error

blackbox: everything
	$(PYTEST) -m 'not realtime and not soak' -n $(JOBS) --dist loadgroup

# One at a time, and not in `make test`: these also ask whether this machine is punctual.
realtime: everything
	WALL_CLOCK=1 $(PYTEST) -m 'realtime and not soak'

# Each planted defect must fail its test, in a copy of the tree.
defects: | packages
	$(PYTHON) tools/plant-defects --folder $(BUILD)-defects --jobs $(JOBS)

soak: everything
	$(PYTEST) -m 'soak and not realtime'
	WALL_CLOCK=1 $(PYTEST) -m 'soak and realtime'
	TEST_VOTERS=few $(PYTEST) -m 'not realtime and not soak' -n $(JOBS) --dist loadgroup $(call blackbox_files,rehearse rig_nights \
	  changeover show_edits boxes kept_disks restore second_night backup_source outputs show_day short_blackout)

audit: packages corvane
	cd tests/audit && CORVANE_VOTERS=devices CORVANE=$(abspath $(BUILD))/corvane $(PYTHON) -m outside all

promises: packages corvane
	cd tests/audit && CORVANE=$(abspath $(BUILD))/corvane $(PYTHON) -m promises all

# Instrumented builds, by clang: build-address (with undefined behaviour, and libFuzzer's counters) and build-thread.
$(BUILD)-%/build.ninja: | packages
	cmake -S . -B $(@D) -G Ninja -DCMAKE_CXX_COMPILER=clang++ -DCORVANE_SANITIZER=$*

FUZZ_SECONDS ?= 600
fuzz: $(BUILD)-address/build.ninja
	cmake --build $(BUILD)-address -j $(JOBS) --target fuzz
	tools/fuzz $(BUILD)-address/fuzz $(FUZZ_TARGETS) --seconds $(FUZZ_SECONDS) --jobs $(JOBS)

# One C++ test counts page faults, of which AddressSanitizer makes its own.
# The black-box tests that a sanitizer leaves quick enough. tests/fuzz/README.md says what is left out.
blackbox_files = $(patsubst %,tests/blackbox/test_%.py,$(1))
sanitized = CORVANE=$(abspath $(BUILD))-$(1)/corvane tools/sanitize out/sanitize/$(1)
sanitize: $(BUILD)-address/build.ninja $(BUILD)-thread/build.ninja
	cmake --build $(BUILD)-address -j $(JOBS)
	$(call sanitized,address) ctest --test-dir $(BUILD)-address -j $(JOBS) --output-on-failure -E TakesMemoryForItsLoad
	$(call sanitized,address) $(PYTHON) -m pytest -m 'not realtime and not soak' -n $(JOBS) \
	  $(call blackbox_files,bad_input plan pcap check listen api_access)
	cmake --build $(BUILD)-thread -j $(JOBS) --target corvane $(patsubst %,%_test,physics worlds nodes api store plant)
	$(call sanitized,thread) ctest --test-dir $(BUILD)-thread -j $(JOBS) --output-on-failure \
	  -R '^(physics|worlds|nodes|api|store)\.|^plant\..*[Tt]hread'
	$(call sanitized,thread) $(PYTHON) -m pytest -m 'not soak' -k 'not deadlines' $(call blackbox_files,jack native_edits media_threads memory_ports api nmos up monitoring)
	@echo "A fleet cannot keep its deadlines under ThreadSanitizer, so only the sanitizer's verdict counts here."
	$(call sanitized,thread) sh -c '$(PYTHON) -m pytest -q --tb=no $(call blackbox_files,machines) -k "plays_on_when and realtime"; true'

format: packages
	clang-format -i $(SOURCES)

clean:
	rm -rf $(BUILD) $(BUILD)-address $(BUILD)-thread $(BUILD)-defects out
