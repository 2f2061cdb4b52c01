# Some pages of the manual were false

**Seen.** The first page gave three commands without the `sudo` that they need. Another promised source filters in every SDP. Two said that the console does all that the commands do. The rack's package had 47 dead links. `bench/festival` needed numpy, which `make` does not install.

**Found by.** An independent test, and a review.

**Cause.** The tests ran the page as root, and followed the links of three documents.

**Fix.** The pages are corrected. At installation, a link to a file that the package lacks becomes that file's name. `bench/festival` needs numpy only for `--profile`, and the other benchmarks say what to install.

An SDP could have had filters from the addresses that a sender reports. But another maker's receiver keeps an SDP for days, and a box whose address is not fixed would then fall silent there.

**Test.** `test_the_page_has_sudo_wherever_a_command_changes_the_plant`, and `assert_no_link_is_dead` in `test_install.py`.
