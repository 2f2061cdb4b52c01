# What `make install` installs, and the same as a Debian package. Every path is relative, so any prefix will do.
install(TARGETS corvane DESTINATION bin)
install(DIRECTORY shows scenarios DESTINATION share/corvane)
install(FILES deploy/60-corvane-ptp.rules DESTINATION lib/udev/rules.d)
install(FILES deploy/60-corvane.sysctl DESTINATION lib/sysctl.d RENAME 60-corvane.conf)
install(DIRECTORY deploy/ DESTINATION lib/systemd/system FILES_MATCHING PATTERN *.service PATTERN *.conf)

# The documents keep the tree's shape, so that their links still lead somewhere.
set(documents share/doc/corvane)
install(FILES README.md CONTRIBUTING.md packages.txt DESTINATION ${documents})
install(DIRECTORY docs journal deploy DESTINATION ${documents})
foreach(folder shows scenarios)
  file(CREATE_LINK ../../corvane/${folder} ${PROJECT_BINARY_DIR}/installed-${folder} SYMBOLIC)
  install(FILES ${PROJECT_BINARY_DIR}/installed-${folder} DESTINATION ${documents} RENAME ${folder})
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The corvane maintainers <corvane@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "live audio and video over two networks, in step to the sample")
set(CPACK_PACKAGE_DESCRIPTION
    "Devices, grandmasters and a controller with a web console, and a rig and a\nsimulator in which to rehearse a show.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION sound)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Not even recommended, because Debian starts a server when it installs either.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, prometheus")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS jackd2)
set(CPACK_VERBATIM_VARIABLES ON)
include(CPack)
